"""A builder signs two headers before the start, while a member's disk is slow. That logs both, and is restarted.

With `control` its disk is quick.
The builder is the real program: its clock is ahead, and it is restarted without its `slots-taken` and its fence.
The second run is told of another spelling of its address, so that the first one's claim does not stop it.
"""

import os
import sys
import threading

from fleet import Fleet
from harness import call, check, passed
from upsets import (
    allow_sync_faults,
    members_of,
    next_announcement,
    set_syncs,
    sleep_until,
    start_of,
    start_with_clock,
    verdict_of,
)

allow_sync_faults()
fleet = Fleet(size=6, meet_first=True)
builder = fleet.builder
fleet.wait_slots(2)
next_announcement(fleet)
fleet.chain.unreachable = {builder.api}


def build_early(slot, ahead_s):
    builder.kill()
    (builder.data / "slots-taken").unlink(missing_ok=True)
    builder.lose_fence()
    start_with_clock(builder, ahead_s)
    builder.api.join(lambda: (fleet.chain.sets, fleet.chain.slots[: int(slot["slot"])]))
    builder.api.announce(slot)


def has_logged_both(member, slot):
    return any(f"slot {slot['slot']} signed two headers" in it["message"] for it in member.log())


for _ in range(4):
    # A node times its disk when a slot is announced. Who is a member is not known before that.
    sleep_until(start_of(fleet.chain.slots[-1]) + 3)
    for node in fleet.nodes[1:]:
        set_syncs(node, delay_ms=0 if "control" in sys.argv else 7000)
    slot = next_announcement(fleet)
    start = start_of(slot)
    member = next(it for it in members_of(fleet, slot) if it not in fleet.gateways)
    build_early(slot, 5.5)
    threading.Thread(target=call, args=[fleet.gateways[0].port, "/put", os.urandom(5000)], daemon=True).start()
    sleep_until(start - 5.2)
    for node in fleet.nodes[1:]:
        set_syncs(node)
    mapped = "[::ffff:{}]:{}".format(*slot["builder"]["address"].split(":"))
    build_early(slot | {"builder": slot["builder"] | {"address": mapped}}, 2.9)
    sleep_until(start - 2)
    if has_both := has_logged_both(member, slot):
        break
check(has_both, "before the start, the member has logged both headers")
builder.kill()
member.kill()
member.start()
fleet.join([member])
sleep_until(start + 4.2)
print(said := verdict_of(member, slot))
check(said == 404 or not said["available"], 'it does not say "available"')
passed()
