"""Members are killed in a slot, and joined again before its deadline. Each new stream has the verdict and the vote.

One had voted. One was killed in its sync. One comes back on a copy of its folder, as after a move or a reboot.
The last gets a folder that nothing shows to be its own, and must not sign what that holds.
"""

import shutil
import time
from typing import Any

from fleet import Fleet, Member, each
from harness import check, folder, passed, wait_for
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
fleet = Fleet(size=8, gateways=0, meet_first=True)
fleet.wait_slots()


def has_voted(member: Member, slot: dict[str, Any]) -> bool:
    return isinstance(answer := verdict_of(member, slot), dict) and bool(answer["vote"])


def restart_in_a_slot() -> bool:
    """Says whether all were back in good time, which a busy machine may prevent."""
    slot = next_announcement(fleet)
    members = voted, syncing, moved, borrower = members_of(fleet, slot)
    note_syncs(syncing)
    sleep_until(start_of(slot) - 0.5)
    set_syncs(syncing, delay_ms=60_000)
    set_at, last = time.time(), start_of(slot) + 2
    while time.time() < last and not all(has_voted(member, slot) for member in (voted, moved, borrower)):
        time.sleep(0.02)
    while time.time() < last and not any(at >= set_at for at in syncs_of(syncing, "log")):
        time.sleep(0.02)
    is_in_time, before = time.time() < last, verdict_of(voted, slot)
    each(Member.kill, members)
    set_syncs(syncing)
    copy = shutil.copytree(moved.data, folder / "copy")
    shutil.rmtree(moved.data)
    copy.rename(moved.data)
    unproven = borrower.data / f"unproven-{slot['slot']}"
    unproven.touch()
    each(Member.start, members)
    events = each(watch_events, members)
    fleet.join(members)
    is_in_time &= time.time() < start_of(slot) + 3
    sleep_until(start_of(slot) + 4)
    unproven.unlink()
    if is_in_time:
        topics = [topics_of(stream, slot) for stream in events]
        check(topics == [["verdict", "vote"]] * 3 + [[]], f"the new streams have the verdict and the vote: {topics}")
        check(verdict_of(voted, slot) == before, "a vote that is repeated has the same signature")
    else:
        fleet.wait_slots(2)
    return is_in_time


wait_for("the members are back before the deadline", restart_in_a_slot)
passed()
