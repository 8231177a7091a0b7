"""After a power cut, a gateway with no archive joins before the custodians. It denies nothing."""

import os
import shutil
import time

from fleet import Fleet, Member, each
from harness import call, check, passed, wait_for

fleet = Fleet()
gateway, everybody = fleet.gateways[0], [fleet.builder, *fleet.nodes]
payload = os.urandom(5000)
generic = fleet.put(payload)
paths = [f"/get/{generic}", f"/get/0x00{generic[-64:]}"]
fleet.wait_slots()

fleet.chain.unreachable = {member.api for member in everybody if member is not gateway}
each(Member.kill, everybody)
shutil.rmtree(gateway.archive)
(gateway.data / "verdicts").unlink()
each(Member.start, everybody)
fleet.wait_slots()

statuses, end = set(), time.monotonic() + 20
while time.monotonic() < end:
    statuses |= set(each(lambda path: call(gateway.port, path)[0], paths))
    time.sleep(0.2)
check(statuses <= {200, 503}, f"nodes that have not joined are no witnesses of absence: {statuses}")

fleet.chain.unreachable = frozenset()
for path in paths:
    status, body = wait_for("there is an answer", lambda: (it := call(gateway.port, path))[0] != 503 and it)
    check((status, body) == (200, payload), "and it is the payload")
passed()
