"""A configuration names the ports of another validator. The doctor does not report that one's findings as its own."""

import subprocess

from fleet import Fleet
from harness import LARKSPURD, check, folder, passed, wait_for

fleet = Fleet(size=4, gateways=0)
fleet.wait_slots()
text = (folder / "node0.toml").read_text()
(folder / "second.toml").write_text(text.replace("validator = 0", "validator = 7"))


def doctor(name):
    ended = subprocess.run([LARKSPURD, "doctor", "--config", folder / name], capture_output=True, text=True)
    print(ended.stdout, end="")
    return ended


wait_for("control: it reports what its own node has found", lambda: "ok      grounds" in doctor("node0.toml").stdout)
ended = doctor("second.toml")
check("ok      grounds" not in ended.stdout, "but not what another has")
check(ended.returncode == 1 and "validator 0 answers" in ended.stdout, "and it fails, and says whose the port is")
passed()
