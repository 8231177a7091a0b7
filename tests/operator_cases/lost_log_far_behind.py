"""A node is back with no log, and with a clock and a client that are both 14 s behind. It does not decide again."""

from fleet import Fleet
from harness import check, passed, wait_for
from upsets import next_announcement, sleep_until, start_of, start_with_clock, verdict_of

BEHIND_S = 14
fleet = Fleet(size=6, gateways=0, meet_first=True)
node, slot = fleet.nodes[3], next_announcement(fleet)
behind = fleet.chain.slots[:-1]
wait_for("it has a verdict", lambda: isinstance(verdict_of(node, slot), dict))
fleet.chain.unreachable = {node.api}
node.kill(wipe=True)
start_with_clock(node, -BEHIND_S)
node.api.join(lambda: (fleet.chain.sets, behind))
sleep_until(start_of(slot) + BEHIND_S - 8)
node.api.announce(slot)
sleep_until(start_of(slot) + BEHIND_S + 5)
check(verdict_of(node, slot) == 404, "it has no second verdict on that slot")
passed()
