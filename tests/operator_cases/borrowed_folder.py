"""A node is restored from the backup of another validator. It does not give that one's verdict as its own.

With `control` as an argument, the backup is its own.
"""

import shutil
import signal
import sys

from fleet import Fleet
from harness import check, folder, passed, wait_for
from upsets import next_announcement, sleep_until, start_of, verdict_of

fleet = Fleet(size=12, gateways=0)
node, other = fleet.nodes[:2]
# The node sleeps through a slot, so that the two have different verdicts.
slot = next_announcement(fleet)
wait_for("the node has heard of it", lambda: node.metric("latest_slot") == int(slot["slot"]))
node.process.send_signal(signal.SIGSTOP)
sleep_until(start_of(slot) + 4.5)
node.process.send_signal(signal.SIGCONT)
wait_for("both have a verdict", lambda: 404 not in (verdict_of(node, slot), verdict_of(other, slot)))
before = verdict_of(node, slot)
check(not before["available"] and verdict_of(other, slot)["available"], "and only the other's is \"available\"")

other.kill()
node.kill()
shutil.copytree((node if "control" in sys.argv else other).data, folder / "backup")
shutil.rmtree(node.data)
shutil.copytree(folder / "backup", node.data)
try:
    node.start()
except RuntimeError:
    check("control" not in sys.argv, "the folder is refused, which is a sound answer")
else:
    wait_for("the node has read its folder", lambda: verdict_of(node, slot) != 503)
    after = verdict_of(node, slot)
    said = [it if it == 404 else (it["available"], it["reason"]) for it in (before, after)]
    check(said[1] in (said[0], 404), f"the verdict has not changed: it was {said[0]}, and is {said[1]}")
passed()
