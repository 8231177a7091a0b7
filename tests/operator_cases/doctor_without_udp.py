"""No boot node answers, as when a firewall stops all UDP. A node would find nobody, so `doctor` does not pass."""

import by_hand
from fleet import Member
from harness import about, check, passed, run

boot = Member("boot", by_hand.configure("boot", 0, 4))
boot.start()
by_hand.configure("node", 1, 4, about(boot.port)["record"])
boot.kill()
ended = run("doctor", "--config", "node.toml")
said = next(line for line in ended.stdout.decode().splitlines() if "reachable" in line)
check(ended.returncode == 1 and said.startswith("FAILED") and "UDP" in said, f"it fails, and says why: {said}")
passed()
