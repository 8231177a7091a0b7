"""Only 80 of 256 validators can be found. They might all collude, so nobody takes their word."""

import signal

from fleet import Fleet
from harness import check, passed, wait_for

# A node that holds the whole blob needs nobody's word, and any node would fetch one as short as these.
fleet = Fleet(size=80, absent=176, settings="holdable_bytes = 0\n")
fleet.wait_slots(2)


def verdicts(*slots):
    """Every node's verdict on each of `slots`."""

    def ask():
        answers = [node.ask(f"/chain/v1/verdicts/{slot}") for node in fleet.nodes for slot in slots]
        return all(status == 200 for status, _ in answers) and [verdict for _, verdict in answers]

    return wait_for(f"every node has decided slots {slots}", ask)


unsure = verdicts(0, 1)
check(not any(it["recorded"] == "available" for it in unsure), 'none says "available"')
check(any(it["header"] and not it["missing_samples"] for it in unsure), "although their samples came")
check({it["reason"] for it in unsure} == {"thin_view"}, "each blames its view")
check({node.health() for node in fleet.nodes} == {206}, "and none is ready")
check(not any(node.ask("/chain/v1/status")[1]["grounds"] for node in fleet.nodes), "or claims to reach a ground")

fleet.wait_slots()
fleet.builder.process.send_signal(signal.SIGSTOP)
slot = fleet.slots_run
fleet.wait_slots()
check({it["reason"] for it in verdicts(slot)} == {"thin_view"}, "if nothing comes, they cannot tell whom to blame")
check(slot not in fleet.chain.votes, "and the members abstain")
passed()
