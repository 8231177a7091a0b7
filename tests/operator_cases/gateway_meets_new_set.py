"""The validators are replaced, with three slots' notice, and a gateway knows the newcomers by their first slot.

With the argument `control` the notice is eight slots.
"""

import json
import os
import sys
import time

import by_hand
import fleet as fleets
from fleet import Member, each
from harness import about, call, check, passed, wait_for

SIZE = 4
fleet = fleets.Fleet(size=SIZE, gateways=0)
chain, boot = fleet.chain, about(fleet.builder.port)["record"]
newcomers = [Member(f"new{n}", by_hand.configure(f"new{n}", 10 + n, SIZE, boot)) for n in range(SIZE)]
each(Member.start, newcomers)
for member in newcomers:
    chain.add(member.api)
fleet.wait_slots()
gateway = fleet.add_gateway("gateway")
fleet.wait_until_ready([gateway])
time.sleep(3)
first = chain.next_number + (7 if "control" in sys.argv else 2)
chain.change_validators(first, [it.api for it in newcomers])
wait_for("the new set's first slot is announced", lambda: chain.next_number > first)
fleet.wait_slots()
known = {it["validator"] for it in json.loads(call(gateway.port, "/v1/peers")[1])}
check(known >= {str(10 + n) for n in range(SIZE)}, f"THE POINT: it knows {sorted(known)}")
check(call(gateway.port, "/put", os.urandom(500))[0] == 200, "and a put is confirmed")
passed()
