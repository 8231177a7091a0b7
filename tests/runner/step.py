"""A step is one command whose exit status is a result."""

import os
from dataclasses import dataclass, field
from enum import Enum
from fnmatch import fnmatchcase

from .marks import Mark, unmarked_failures

# The exit status of a test that lacks a system package.
LACKS_A_TOOL = 77
# A command has this argument where it takes the number of threads that the scheduler gives it.
THREADS = "{threads}"


class Lane(Enum):
    """Steps of two lanes never share a processor, but for the scheduler's fillers, which yield it at once.

    A small machine runs the lanes in this order.
    """

    # Builds, simulations and whatever else only takes longer when the processors are busy.
    COMPUTING = "computing"
    # Tests of real processes and clocks. They mostly wait for slots, so many run side by side.
    REAL_TIME = "real time"
    # Real-time tests that keep processors busy. They run one after the other.
    ALONE = "alone"


class Outcome(Enum):
    PASSED = "passed"
    FAILED = "FAILED"
    SKIPPED = "SKIPPED"


@dataclass(frozen=True)
class Step:
    name: str
    command: list[str]
    lane: Lane = Lane.COMPUTING
    # The steps that must have passed before this one starts.
    needs: tuple[str, ...] = ()
    environment: dict[str, str] = field(default_factory=dict)
    # If it has any, it must fail, and for their reasons.
    marks: tuple[Mark, ...] = ()
    # The seconds of CPU that it is taken to need until it has been recorded.
    guessed_cpu_s: float = 120
    # Whether it may run only on what processors are idle. It must have no timeout, and hold no lock that others need.
    may_fill: bool = False

    def is_named_by(self, pattern: str) -> bool:
        """Whether `pattern` matches whole parts of its name, or of `bug/NAME` for one of its bugs."""
        names = [self.name, *(f"bug/{mark.bug}" for mark in self.marks if mark.bug)]
        return any(fnmatchcase(f"/{name}/", f"*/{pattern}/*") for name in names)

    def judge(self, status: int, output: str) -> tuple[Outcome, str]:
        """What it means that the command ended in this way, and a remark for the reader."""
        if status == LACKS_A_TOOL:
            return Outcome.FAILED if os.environ.get("CI") == "true" else Outcome.SKIPPED, "it lacks a tool"
        if not self.marks:
            return (Outcome.FAILED, f"status {status}") if status else (Outcome.PASSED, "")
        bugs = ", ".join(mark.bug for mark in self.marks if mark.bug)
        if status == 0:
            advice = f"If {bugs} is fixed, remove its mark and its known issue" if bugs else "It must fail"
            return Outcome.FAILED, f"it passes. {advice}"
        for mark in self.marks:
            if not mark.is_in(output):
                return Outcome.FAILED, f"it fails, but without saying {mark.text!r} as its mark does"
        if unmarked := unmarked_failures(self.marks, output):
            return Outcome.FAILED, f"it also fails in a way that has no mark: {unmarked[0].splitlines()[0]}"
        return Outcome.PASSED, f"{bugs} is still there" if bugs else "it fails, as it must"
