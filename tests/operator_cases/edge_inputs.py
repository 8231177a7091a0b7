"""A node and a plain gateway take a builder with the highest number, and refuse a slot that a decision has skipped."""

import os
import time

import by_hand
from fleet import Absent, Member, lone_node
from harness import check, free_port, passed

gateway = Member("gateway", by_hand.configure_gateway("gateway", 4, [free_port()], 'location = "archive"'), "gateway")
members = node, _ = lone_node(0, 4), gateway
for member in members:
    member.start()
builder = Absent(2**32 - 1).identity() | {"address": "127.0.0.1:9"}
validators = [node.api.identity(), *(Absent(it).identity() for it in (1, 2, 3))]
sets, now = [{"first_slot": "0", "validators": validators}], int(time.time())


def slot(number):
    info = {"slot": str(number), "start_unix_us": str((now - 100 + 12 * number) * 10**6), "committee": ["1", "2"]}
    return info | {"randomness": "0x" + os.urandom(32).hex(), "builder": builder}


first, skipped, last = map(slot, range(3))
decide = "/chain/v1/decisions", {"slot": last, "previous": "0", "accepted": None}
for member in members:
    member.api.join(lambda: (sets, []))
    answer = member.ask("/chain/v1/slots", first)
    check(answer[0] == 200, f"{member.name} takes a slot of builder {builder['validator']}: {answer}")
    answers = [member.ask(*it) for it in (decide, ("/chain/v1/slots", skipped), decide)]
    check([it[0] for it in answers] == [200, 409, 200], f"it refuses a skipped slot, and is unchanged: {answers}")
passed()
