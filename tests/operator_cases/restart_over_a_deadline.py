"""A node is down from before one slot's verdict until after the next announcement. It decides that next slot."""

from fleet import Fleet
from harness import check, passed, wait_for
from upsets import next_announcement, sleep_until, start_of, verdict_of

fleet = Fleet(size=6, gateways=0)
fleet.wait_slots()
fleet.builder.kill()
node, before = fleet.nodes[3], next_announcement(fleet)
sleep_until(start_of(before) + 1.5)
node.kill()
slot = next_announcement(fleet)
node.start()
fleet.join([node])
sleep_until(start_of(slot) + 4)
wait_for("it has a verdict on the slot in which it came back", lambda: isinstance(verdict_of(node, slot), dict), 10)
check(verdict_of(node, before) == 404, "although it has none on the slot before")
passed()
