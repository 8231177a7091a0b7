"""Only 80 of 256 validators can be found. They might all collude, so nobody takes their word, or their silence."""

import signal

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=80, absent=176)
fleet.wait_slots(2)


def verdicts(*slots):
    """Every node's verdict on each of `slots`, with whether it was in the committee."""

    def ask():
        pairs = [(number, slot) for number in range(len(fleet.nodes)) for slot in slots]
        answers = [(fleet.nodes[number].ask(f"/chain/v1/verdicts/{slot}"), number, slot) for number, slot in pairs]
        return all(status == 200 for (status, _), _, _ in answers) and [
            {**verdict, "member": str(number) in fleet.chain.slots[slot]["committee"]}
            for (_, verdict), number, slot in answers
        ]

    return wait_for(f"every node has decided slots {slots}", ask)


reached = verdicts(0, 1)
unsure = [it for it in reached if not (it["member"] and it["reason"] == "held")]
check(not any(it["available"] for it in unsure), 'none says "available", but members that hold the whole blob')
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
