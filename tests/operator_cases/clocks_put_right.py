"""A builder and a node hear of a slot while their clocks are 40 s behind. Both are put right before it starts."""

from fleet import Fleet
from harness import check, passed, wait_for
from upsets import next_announcement, says_available, set_clock, sleep_until, start_of, start_with_clock, verdict_of

fleet = Fleet(size=6, gateways=0)
node = fleet.nodes[1]
stepped = [fleet.builder, node]
for member in stepped:
    member.kill()
    start_with_clock(member)
fleet.join(stepped)
fleet.wait_until_ready([node])


def play():
    """Whether the node says "available" of the next slot, after both clocks were behind at its announcement."""
    sleep_until(start_of(next_announcement(fleet)) + 2)
    for member in stepped:
        set_clock(member, -40)
    slot = next_announcement(fleet)
    sleep_until(start_of(slot) - 4)
    for member in stepped:
        set_clock(member, 0)
    wait_for("the node has a verdict", lambda: isinstance(verdict_of(node, slot), dict))
    return says_available(node, slot)


# A busy machine may cost one slot. A builder that slept by its old clock would miss them all.
check(play() or play(), "the builder has published, and the node has decided, by the true time")
passed()
