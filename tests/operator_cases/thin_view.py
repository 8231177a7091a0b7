"""Only 80 of 256 validators can be found. They might all collude, so nobody says "available"."""

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=80, absent=176)
fleet.wait_slots(2)


def verdicts():
    answers = [node.ask(f"/chain/v1/verdicts/{slot}") for node in fleet.nodes for slot in (0, 1)]
    return all(status == 200 for status, _ in answers) and [verdict for _, verdict in answers]


reached = wait_for("every node has decided two slots", verdicts)
check(not any(verdict["available"] for verdict in reached), 'none says "available"')
check(any(it["header"] and not it["missing_samples"] for it in reached), "although their samples came")
check({it["reason"] for it in reached} == {"thin_view"}, "each blames its view")
check(not fleet.chain.votes, "and abstains")
check({node.health() for node in fleet.nodes} == {206}, "and none is ready")
passed()
