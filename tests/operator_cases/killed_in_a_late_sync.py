"""A member is killed after the deadline, while the sync of its "available" hangs. No run votes on it."""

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
# On a busy machine the hang may be set too late, or catch the sync that only times the disk.
tried = []
for _ in range(3):
    slot = next_announcement(fleet)
    member = next(it for it in members_of(fleet, slot) if it not in tried)
    tried.append(member)
    note_syncs(member)
    sleep_until(start_of(slot) - 0.5)
    set_syncs(member, delay_ms=60_000)
    set_at = time.time()
    sleep_until(start_of(slot) + 7)
    before = verdict_of(member, slot)
    if has_hung := any(it >= set_at for it in syncs_of(member, "log")):
        break
    set_syncs(member)
check(has_hung, "the sync of its verdict hangs")
member.kill()
set_syncs(member)
member.start()
events = watch_events(member)
fleet.join([member])
wait_for("it has read its log", lambda: verdict_of(member, slot) != 503)
after = verdict_of(member, slot)
print(before, after, sep="\n")
check(before == 503, "while the sync hung, it did not answer for the slot")
check(after["vote"] is None and not topics_of(events, slot), "the next run has the record, and no vote or event")
member.kill()
member.start()
check(verdict_of(member, slot) == after, "and the run after it has the same")
passed()
