"""A node is paused while a standby has its key and is told of its slot. Only the node decides that, once it wakes."""

import shutil
import signal

import by_hand
from fleet import Member, lone_node
from harness import check, folder, passed, wait_for
from upsets import ABSENT, Companion, sleep_until, slot_for_one, start_of, verdict_of

companion = Companion()
node, standby = lone_node(0, 6, companion.discovery), Member("standby", by_hand.configure("standby", 0, 6))
config = folder / "standby.toml"
config.write_text(config.read_text().replace("boot = []", companion.discovery))
shutil.copy(folder / f"{node.name}.key", folder / "standby.key")
standby.api.fence = node.api.fence
node.start()
standby.start()
companion.join(node, ABSENT)
node.api.join(lambda: (companion.sets, []))
slot = slot_for_one(100, after_s=12)
sleep_until(start_of(slot) - 8)
companion.announce(node, slot)
wait_for("the node has heard of the slot", lambda: node.metric("latest_slot") == int(slot["slot"]))
node.process.send_signal(signal.SIGSTOP)
# The client lags a little, and leaves the slot out of the join.
standby.api.join(lambda: (companion.sets, []))
standby.api.announce(slot)
sleep_until(start_of(slot) + 4.2)
check(verdict_of(standby, slot) == 404, "the standby has no verdict")
standby.kill()
node.process.send_signal(signal.SIGCONT)

later = slot_for_one(101, after_s=8)
companion.announce(node, later)
wait_for("the node decides the next slot", lambda: isinstance(verdict_of(node, later), dict), 30)
check(not verdict_of(node, slot)["available"], 'and has recorded "unavailable" on the one that it slept through')
passed()
