"""The commands that docs/quick-start.md and docs/gateway.md give for a devnet's gateway work as printed, in order.

They name fixed ports, so they run in a network namespace. The installation is left out, and the grid is small.
So that a busy machine does no harm, `sleep` waits for the new gateway.
"""
# Runs alone

import os
import re
import subprocess
import sys
from pathlib import Path

if not os.environ.get("LARKSPUR_TEST_IS_ISOLATED"):
    isolate = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else [])]
    if subprocess.run([*isolate, "true"]).returncode:
        print("this test needs network namespaces")
        sys.exit(77)
    os.environ["LARKSPUR_TEST_IS_ISOLATED"] = "1"
    os.execvp("unshare", [*isolate, sys.executable, "-B", *sys.argv])

from harness import LARKSPUR, call, check, folder, need, passed, start, wait_for

need("ip", "curl", "openssl")
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
first_steps, _ = Path("docs/quick-start.md").read_text().split("## Join as a validator")
guides = first_steps + Path("docs/gateway.md").read_text()
blocks = re.findall(r"^```sh\n(.*?)^```", guides, re.MULTILINE | re.DOTALL)
install, devnet, rest = "".join(blocks).split("\n", 2)
check(install.startswith("cargo install") and devnet.startswith("larkspur devnet"), "the guide begins with a devnet")
start("devnet", *devnet.partition("#")[0].split()[1:], "--grid", 16)
wait_for("the devnet is ready", lambda: call(3100, "/health")[0] == 200, 180)

(folder / "bin").mkdir()
(folder / "bin" / "larkspur").symlink_to(LARKSPUR)
environment = os.environ | {"PATH": f"{folder / 'bin'}:{os.environ['PATH']}", "no_proxy": "*"}
pause = "sleep() { until curl -sf localhost:3102/health >/dev/null; do command sleep 1; done; }"
script = f"trap 'kill $(jobs -p)' EXIT\n{pause}\n{rest}"
with open(folder / "guide.log", "w") as log:
    shell = ["bash", "-exo", "pipefail", "-c", script]
    ended = subprocess.run(shell, cwd=folder, env=environment, stdout=log, stderr=log, timeout=300)
said = (folder / "guide.log").read_text(errors="replace")
check(ended.returncode == 0, "every command succeeds" + (f":\n{said}" if ended.returncode else ""))
check(said.splitlines().count("same") == rest.count("echo same") > 0, "and each comparison says `same`")
check("+ larkspur verify proof.json" in said, "the proof was among them")
check(re.search(r'"status":"(queued|published)"', said), "the durable put has a status")
blob, batch, part = ((folder / name).read_bytes() for name in ("blob", "batch", "part"))
check(batch in blob and part == blob[:4096], "`get --slot` gives the blob, and a range of it")
last_put = re.findall(r"^\+ commitment=(0x\w+)", said, re.MULTILINE)[-1]
check(f"{int(last_put[8:24], 16)} {last_put}" in said.splitlines(), "`follow` prints the namespace's payload")
passed()
