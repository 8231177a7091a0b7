"""Divides the processors among the lanes, and moves running programs when the division changes."""

import contextlib
import os
from collections.abc import Collection, Iterable
from pathlib import Path

from .step import Lane

# The processors that each real-time lane has to itself while it has work.
RESERVED = {Lane.ALONE: 6, Lane.REAL_TIME: 8}
# With fewer than this left for computing, the lanes take turns with the whole machine.
COMPUTING_MIN = 6


def divide(cores: list[int], unfinished: Collection[Lane], active: Collection[Lane]) -> dict[Lane, list[int]]:
    """The processors of each lane that may start steps now.

    A lane is `unfinished` until its last step ends, and `active` while one of its steps runs or could start.
    """
    if len(cores) < sum(RESERVED.values()) + COMPUTING_MIN:
        return next(({lane: cores} for lane in Lane if lane in unfinished), {})
    # A reserved processor never passes from one real-time lane to the other while both have work.
    rest, alone = cores[: -RESERVED[Lane.ALONE]], cores[-RESERVED[Lane.ALONE] :]
    if Lane.COMPUTING not in unfinished:
        return {Lane.REAL_TIME: rest, Lane.ALONE: alone}
    shares = {Lane.REAL_TIME: rest[-RESERVED[Lane.REAL_TIME] :], Lane.ALONE: alone}
    taken = {core for lane, share in shares.items() if lane in active for core in share}
    return {Lane.COMPUTING: [core for core in cores if core not in taken], **shares}


def family(pids: Iterable[int]) -> list[int]:
    """These processes and all that descend from them."""
    children: dict[int, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            parent = int(Path("/proc", name, "stat").read_bytes().rpartition(b")")[2].split()[1])
            children.setdefault(parent, []).append(int(name))
    found = list(pids)
    for pid in found:
        found += children.pop(pid, [])
    return found


def move(pids: Collection[int], cores: list[int]) -> None:
    """Confines every thread of these processes and of their descendants to `cores`."""
    # A thread that starts meanwhile inherits its parent's old processors, so this looks again until none has.
    for _ in range(10):
        has_moved = False
        for thread in (thread for pid in family(pids) for thread in threads(pid)):
            with contextlib.suppress(OSError):
                if os.sched_getaffinity(thread) != set(cores):
                    os.sched_setaffinity(thread, cores)
                    has_moved = True
        if not has_moved:
            return


def leave_idle_class(pid: int) -> bool:
    """Takes a process and its descendants from `SCHED_IDLE` back to the usual policy, and says whether it could."""
    for thread in (thread for member in family([pid]) for thread in threads(member)):
        try:
            os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))
        except ProcessLookupError:
            pass
        except PermissionError:
            return False
    return True


def threads(pid: int) -> list[int]:
    try:
        return [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        return []
