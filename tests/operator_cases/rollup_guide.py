"""The commands that docs/rollups.md and docs/clients.md give for a devnet work as printed, one block after the other.

They name fixed ports, so they run in a network namespace. The installation is left out, and the grid is small.
So that a busy machine does no harm, `sleep` waits for the new gateway, and slot 3 gives way to another if it failed.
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
guides = Path("docs/rollups.md").read_text() + Path("docs/clients.md").read_text()
blocks = re.findall(r"^```sh\n(.*?)^```", guides, re.MULTILINE | re.DOTALL)
install, devnet, rest = "".join(blocks).split("\n", 2)
check(install.startswith("cargo install") and devnet.startswith("larkspur devnet"), "the guide begins with a devnet")
start("devnet", *devnet.partition("#")[0].split()[1:], "--grid", 16)


def accepted_slot():
    return next((it for it in range(3, 15) if '"0x' in str(call(3100, f"/v1/slots/{it}/decision"))), None)


# A reader takes longer than this to get to the line that reads slot 3.
rest = rest.replace("--slot 3", f"--slot {wait_for('the chain has accepted a slot', accepted_slot, 180)}")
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
last_put = re.findall(r"^\+ commitment=(0x\w+)", said, re.MULTILINE)[-1]
check(f"{int(last_put[8:24], 16)} {last_put}" in said.splitlines(), "`follow` prints the namespace's payload")
passed()
