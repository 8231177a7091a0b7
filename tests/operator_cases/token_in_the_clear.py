"""A node takes no JWT that has crossed a network without TLS, unless its operator has allowed that."""

import os
import subprocess
import sys

if not os.environ.get("LARKSPUR_TEST_IS_ISOLATED"):
    isolate = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else [])]
    if subprocess.run([*isolate, "true"], check=False).returncode:
        print("this test needs network namespaces")
        sys.exit(77)
    os.environ["LARKSPUR_TEST_IS_ISOLATED"] = "1"
    os.execvp("unshare", [*isolate, sys.executable, "-B", *sys.argv])

import by_hand
from fleet import chain_client, lone_node
from harness import check, folder, passed

AFAR = "192.0.2.1"
for command in "link set lo up", f"address add {AFAR}/32 dev lo":
    subprocess.run(["ip", *command.split()], check=True)

node = lone_node(0, 4)
config = folder / f"{node.name}.toml"
config.write_text(config.read_text().replace('[http]\nlisten = "127.0.0.1', '[http]\nlisten = "0.0.0.0'))


def answer_at(host: str) -> str:
    try:
        return str(chain_client.Node(f"http://{host}:{node.port}", by_hand.secret).call("/chain/v1/status"))
    except chain_client.Refused as error:
        return repr(error)


node.start()
check("life" in answer_at("127.0.0.1"), "a token is taken on loopback")
check("401" in answer_at(AFAR), f"and refused from elsewhere: {answer_at(AFAR)}")
node.kill()
config.write_text(config.read_text().replace("[http]\n", "[http]\nplaintext = true\n"))
node.start()
check("life" in answer_at(AFAR), "unless the operator allows it")
passed()
