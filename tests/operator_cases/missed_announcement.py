"""A gateway hears nothing of the slot that holds a payload. It says 503, and the gap can be filled."""

import os

from fleet import Fleet
from harness import call, check, passed, wait_for

fleet = Fleet(gateways=2)
chain, second = fleet.chain, fleet.gateways[1]
fleet.wait_slots()
fleet.sleep_until_next_start()
wait_for("the second gateway is up to date", lambda: second.metric("latest_slot") == len(chain.slots) - 1)

# A careless client: it drops what it could not deliver, and ignores what the node says it lacks.
chain.unreachable = {second.api}
chain.tell_decisions = lambda member, slot: (
    member in chain.unreachable or member.call("/chain/v1/decisions", chain.decisions[slot])
)
payload = os.urandom(5000)
generic = fleet.put(payload)
paths = [f"/get/{generic}", f"/get/0x00{generic[-64:]}"]
wait_for("the next slot is announced", lambda: int(chain.slots[-1]["slot"]) > int(generic[8:24], 16))
chain.unreachable = frozenset()
fleet.wait_slots(2)

statuses = [call(second.port, path)[0] for path in paths]
check(statuses == [503, 503], f"both commitments get 503, and not 404: {statuses}")
check(second.metric("decision_gaps") == 1 and second.metric("gateway_unsure_slots") > 0, "the gap is visible")

del chain.tell_decisions
fleet.wait_slots()
for path in paths:
    check(call(second.port, path) == (200, payload), "a careful client fills it, with no restart")
# The gap may be two slots wide, and the payload's is recorded first.
wait_for("no gap is left", lambda: second.metric("decision_gaps") + second.metric("gateway_unsure_slots") == 0, 2)
check(call(second.port, "/get/0x00" + "ab" * 32)[0] == 404, "only now is an unknown payload 404")
passed()
