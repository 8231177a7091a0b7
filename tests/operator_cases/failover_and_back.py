"""A node's key moves to an empty folder after an announcement, and back within that slot. It is decided once.

The client lags: it leaves the slot out of the standby's join, and announces it afterwards.
"""

from fleet import Fleet
from harness import check, folder, passed, wait_for
from upsets import next_announcement, sleep_until, start_of, verdict_of

fleet = Fleet(size=6, gateways=0)
fleet.wait_slots()
node, aside = fleet.nodes[3], folder / "aside"
slot = next_announcement(fleet)
wait_for("the first folder hears of the slot", lambda: node.ask("/chain/v1/status")[1]["latest_slot"] == slot["slot"])
sleep_until(start_of(slot) - 7.5)
node.kill()
node.data.rename(aside)
node.start()
node.api.join(lambda: (fleet.chain.sets, fleet.chain.slots[:-1]))
node.api.announce(slot)
sleep_until(start_of(slot) + 2.5)
first = verdict_of(node, slot)
node.kill(wipe=True)
aside.rename(node.data)
node.start()
fleet.join([node])
sleep_until(start_of(slot) + 4.5)
second = verdict_of(node, slot)
print(first, second, sep="\n")
check(first == 404 and isinstance(second, dict), "only the first folder, which was given the slot, has a verdict")
passed()
