"""A member is killed after the deadline, while the sync of its "available" hangs. The next run says "late"."""

from fleet import Fleet
from harness import check, passed, wait_for
from upsets import allow_sync_faults, members_of, next_announcement, set_syncs, sleep_until, start_of, verdict_of

allow_sync_faults()
fleet = Fleet(size=6, gateways=0, meet_first=True)
fleet.wait_slots()
slot = next_announcement(fleet)
member = members_of(fleet, slot)[0]
sleep_until(start_of(slot) - 0.5)
set_syncs(member, delay_ms=60_000)
sleep_until(start_of(slot) + 7)
before = verdict_of(member, slot)
member.kill()
set_syncs(member)
member.start()
wait_for("it has read its log", lambda: verdict_of(member, slot) != 503)
after = verdict_of(member, slot)
print(before, after, sep="\n")
check(after == 404 or not after["available"], 'it does not say "available"')
passed()
