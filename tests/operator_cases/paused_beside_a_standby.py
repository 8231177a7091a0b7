"""A node is paused while a standby has its key and decides a slot. It wakes in that slot, and must not decide it."""
# known bug runtime-21: FAILED: and has no verdict on the one that it slept through

import shutil
import signal

import by_hand
from fleet import Member, lone_node
from harness import check, folder, passed, wait_for
from upsets import join_alone, sleep_until, slot_for_one, start_of, verdict_of

node, standby = lone_node(0, 6), Member("standby", by_hand.configure("standby", 0, 6))
shutil.copy(folder / f"{node.name}.key", folder / "standby.key")
node.start()
standby.start()
join_alone(node)
slot = slot_for_one(100, after_s=12)
sleep_until(start_of(slot) - 8)
node.api.call("/chain/v1/slots", slot)
wait_for("the node has heard of the slot", lambda: node.ask("/chain/v1/status")[1]["latest_slot"] == slot["slot"])
node.process.send_signal(signal.SIGSTOP)
# The standby's client lags a little. On a busy machine the join may be too late for it to decide.
join_alone(standby)
standby.api.call("/chain/v1/slots", slot)
sleep_until(start_of(slot) + 4.2)
print("the standby answers", verdict_of(standby, slot))
standby.kill()
node.process.send_signal(signal.SIGCONT)

later = slot_for_one(101, after_s=8)
node.api.call("/chain/v1/slots", later)
wait_for("the node decides the next slot", lambda: isinstance(verdict_of(node, later), dict), 30)
check(verdict_of(node, slot) == 404, "and has no verdict on the one that it slept through")
passed()
