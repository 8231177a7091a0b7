"""A builder and a node hear of a slot while their clocks are 40 s behind. Both are put right before it starts."""

from fleet import Fleet
from harness import check, passed, wait_for
from upsets import (
    held_up_s,
    next_announcement,
    says_available,
    set_clock,
    sleep_until,
    start_of,
    start_with_clock,
    verdict_of,
)

fleet = Fleet(size=6, gateways=0)
node = fleet.nodes[1]
stepped = [fleet.builder, node]
for member in stepped:
    member.kill()
    start_with_clock(member)
fleet.join(stepped)
fleet.wait_until_ready([node])


def play():
    """Whether the node says "available" of the next slot, after both clocks were behind at its announcement.

    It is None if it does not, and one of them was held up for a second.
    """
    sleep_until(start_of(next_announcement(fleet)) + 2)
    for member in stepped:
        set_clock(member, -40)
    slot = next_announcement(fleet)
    sleep_until(start_of(slot) - 4)
    for member in stepped:
        set_clock(member, 0)
    was_held_up = max(held_up_s(stepped, start_of(slot) + 3.5)) > 1
    wait_for("the node has a verdict", lambda: isinstance(verdict_of(node, slot), dict))
    return says_available(node, slot) or (None if was_held_up else False)


outcome = play()
check(play() if outcome is None else outcome, "the builder has published, and the node has decided, by the true time")
passed()
