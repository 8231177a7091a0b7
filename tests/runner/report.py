"""Prints each step's end as it happens, and at last where the time went."""

import os
import re
from collections import Counter
from pathlib import Path

from .scheduler import Result
from .step import Lane, Outcome

# The table names so many of the longest steps of each lane.
LONGEST = 12
# So much is shown of the logs of a failed test's processes.
LOGS_MAX, LINES_OF_A_LOG, LINE_LENGTH_MAX = 24, 8, 200


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def end_of(result: Result) -> float:
    return result.began_s + result.cost.wall_s


def kind_of(result: Result) -> str:
    """The row of the table that counts a step, such as `case` or `scenario, default`."""
    parts = result.step.name.split("/")
    return f"{parts[0]}, {parts[-1] if parts[0] == 'scenario' else result.step.lane.value}"


def print_ends_of_logs(output: str) -> None:
    """Prints the ends of the logs in the folders that a test's `output` names. CI keeps only what is printed."""
    for folder in re.findall(r"^the logs are in (.+)$", output, re.MULTILINE):
        for log in sorted(filter(Path.is_file, Path(folder).rglob("*.log")))[:LOGS_MAX]:
            lines = log.read_text(errors="replace").splitlines()[-LINES_OF_A_LOG:]
            print(f"--- the end of {log}", *(line[:LINE_LENGTH_MAX] for line in lines), sep="\n")


class Report:
    """The results of a run of `total` steps. Unless it `is_verbose`, it prints no output of those that pass."""

    def __init__(self, total: int, is_verbose: bool) -> None:
        self.total, self.is_verbose = total, is_verbose
        self.results: list[Result] = []

    def add(self, result: Result) -> None:
        self.results.append(result)
        name, (wall_s, cpu_s, _) = result.step.name, result.cost
        if result.outcome is Outcome.FAILED and os.environ.get("CI") == "true":
            print_ends_of_logs(result.output)
        if result.output and (self.is_verbose or result.outcome is not Outcome.PASSED):
            print(f"--- the output of {name}\n{result.output.rstrip()}")
        progress = f"[{clock(end_of(result)):>5} {len(self.results):>3}/{self.total}]"
        remark = f": {result.remark}" if result.remark else ""
        print(f"{progress} {result.outcome.value} {name} in {wall_s:.0f} s, {cpu_s:.0f} s of CPU{remark}", flush=True)

    def print_table(self) -> None:
        print(f"\n{'The longest steps':<64} {'began':>6} {'ended':>6} {'wall s':>7} {'CPU s':>7} {'MB':>6}")
        for lane in Lane:
            own = [result for result in self.results if result.step.lane is lane]
            for result in sorted(own, key=lambda result: -result.cost.wall_s)[:LONGEST]:
                times = f"{clock(result.began_s):>6} {clock(end_of(result)):>6}"
                wall_s, cpu_s, memory_mb = result.cost
                print(f"{result.step.name:<64.64} {times} {wall_s:>7.0f} {cpu_s:>7.0f} {memory_mb:>6.0f}")
        print(f"\n{'All steps':<24} {'count':>6} {'began':>6} {'ended':>6} {'wall min':>9} {'CPU min':>8}")
        for kind in [*sorted(set(map(kind_of, self.results))), "total"]:
            own = [result for result in self.results if kind in (kind_of(result), "total")]
            times = f"{clock(min(result.began_s for result in own)):>6} {clock(max(map(end_of, own))):>6}"
            wall_s, cpu_s = sum(result.cost.wall_s for result in own), sum(result.cost.cpu_s for result in own)
            print(f"{kind:<24} {len(own):>6} {times} {wall_s / 60:>9.1f} {cpu_s / 60:>8.1f}")
        print()

    def conclude(self) -> Counter[Outcome]:
        """Prints what did not pass, and the closing line. Gives the count of each outcome."""
        for result in self.results:
            if result.outcome is not Outcome.PASSED:
                print(f"{result.outcome.value}: {result.step.name}: {result.remark}")
        counts = Counter(result.outcome for result in self.results)
        print(", ".join(f"{counts[outcome]} {outcome.value.lower()}" for outcome in Outcome))
        return counts
