"""Nodes restart one at a time, each once the last answers /health with 200. No slot loses more than one."""

import json

from fleet import Fleet
from harness import call, check, passed, wait_for
from upsets import next_announcement

fleet = Fleet()
fleet.wait_slots()
first_slot, causes = len(fleet.chain.slots), set()


def is_ready(node):
    status, body = call(node.port, "/health")
    causes.add(json.loads(body).get("abstaining"))
    return status == 200


for node in fleet.nodes[:5]:
    node.kill()
    node.start()
    fleet.join([node])
    wait_for(f"ready: {node.name}", lambda node=node: is_ready(node))
fleet.wait_slots(2)

for slot in range(first_slot - 1, fleet.slots_run):
    missed = [node.name for node in fleet.nodes if node.ask(f"/chain/v1/verdicts/{slot}")[0] != 200]
    check(len(missed) <= 1, f"at most one node has no verdict on slot {slot} {missed}")

# One that has lost its log may not decide the slot that it had been given.
given = next_announcement(fleet)["slot"]
wait_for("it is given a slot", lambda: node.ask("/chain/v1/status")[1]["latest_slot"] == given)
node.kill(wipe=True)
node.start()
fleet.join([node])
causes.clear()
wait_for(f"ready: {node.name}", lambda: is_ready(node))
check("not_given" in causes, "meanwhile /health said why it was not ready")
passed()
