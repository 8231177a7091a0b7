"""Every process is killed at once. Verdicts stay as they were, and confirmed payloads read back."""

import os

from fleet import Fleet, Member, each
from harness import call, check, passed, wait_for

fleet = Fleet()
payload = os.urandom(5000)
commitment = fleet.put(payload)
fleet.wait_slots()


def verdicts():
    paths = [f"/chain/v1/verdicts/{slot['slot']}" for slot in decided]
    return [[node.ask(path)[1]["recorded"] for path in paths] for node in fleet.nodes]


decided = fleet.chain.slots[: fleet.slots_run]
before = verdicts()
each(Member.kill, [fleet.builder, *fleet.nodes])
each(Member.start, [fleet.builder, *fleet.nodes])
fleet.wait_until_ready(fleet.nodes)
check(verdicts() == before, "no verdict has changed")
wait_for("the payload reads back", lambda: call(fleet.gateways[0].port, f"/get/{commitment}") == (200, payload))
passed()
