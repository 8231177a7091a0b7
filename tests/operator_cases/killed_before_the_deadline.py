"""A member is killed before the deadline, while the sync of its "available" hangs, and is back after the deadline.

It does not vote that verdict, and it decides the next slot, which was announced meanwhile.
"""

import time

from fleet import Fleet
from harness import check, passed, wait_for
from upsets import (
    allow_sync_faults,
    members_of,
    next_announcement,
    note_syncs,
    set_syncs,
    sleep_until,
    start_of,
    syncs_of,
    topics_of,
    verdict_of,
    watch_events,
)

allow_sync_faults()
fleet = Fleet(size=6, gateways=0, meet_first=True)
fleet.wait_slots()
# On a busy machine the hang may be set too late, or the blob may not come in time.
tried = []
for _ in range(3):
    slot = next_announcement(fleet)
    member = next(it for it in members_of(fleet, slot) if it not in tried)
    tried.append(member)
    note_syncs(member)
    sleep_until(start_of(slot) - 0.5)
    set_syncs(member, delay_ms=60_000)
    set_at = time.time()
    sleep_until(start_of(slot) + 3.3)
    has_hung = any(it >= set_at for it in syncs_of(member, "log"))
    member.kill()
    set_syncs(member)
    wait_for("the next slot is announced", lambda slot=slot: fleet.chain.slots[-1] is not slot)
    later = fleet.chain.slots[-1]
    sleep_until(start_of(slot) + 4.1)
    member.start()
    events = watch_events(member)
    fleet.join([member])
    if has_hung:
        break
check(has_hung, "the sync of its verdict hangs")
was_short = time.time() < start_of(slot) + 6.5
wait_for("it has read its log", lambda: verdict_of(member, slot) != 503)
check(verdict_of(member, slot)["vote"] is None, "it has the record, and no vote")
if was_short:
    wait_for("after a short break it decides the next slot", lambda: isinstance(verdict_of(member, later), dict), 20)
check(not topics_of(events, slot), "its stream has nothing on the slot that is over")
passed()
