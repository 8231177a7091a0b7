"""Turns the output of runs into the cells of a table. A cell shows the worst run, or the range of them all."""

import math
import re
from dataclasses import dataclass
from typing import Any

NOT_RUN = "not run"


def percent(share: float) -> str:
    """Rounds down, so that only a run without a miss shows 100%."""
    return f"{math.floor(share * 1000 + 1e-9) / 10:g}%"


def span(values: list[float]) -> str:
    least, most = f"{min(values):,.0f}", f"{max(values):,.0f}"
    return least if least == most else f"{least} to {most}"


@dataclass
class Simulated:
    """The summaries of one scenario, one for each seed. `{name:time}` in a table calls `time`, and so on."""

    summaries: list[dict[str, Any]]

    def __format__(self, cell: str) -> str:
        return getattr(self, cell)() if self.summaries else NOT_RUN

    def each(self, key: str) -> list[Any]:
        return [summary[key] for summary in self.summaries]

    def time(self) -> str:
        """The committee's worst p99. If over 1% missed in any slot there is none, and the share on time is shown."""
        times = self.each("committee_p99_ms")
        return f"**missed** ({self.on_time()} on time)" if None in times else f"{max(times):,} ms"

    def times(self) -> str:
        return "; ".join("missed" if time is None else f"{time:,}" for time in self.each("committee_p99_ms"))

    def all_nodes(self) -> str:
        """The same as `time`, for all honest nodes."""
        times = self.each("honest_p99_ms")
        return "**missed**" if None in times else f"{max(times):,} ms"

    def on_time(self) -> str:
        return percent(min(self.each("committee_on_time")))

    def sampled(self) -> str:
        return percent(min(self.each("honest_sampled")))

    def fooled(self) -> str:
        return str(sum(self.each("false_available")))

    def datagrams(self) -> str:
        return f"{max(map(max, self.each('packets_by_slot'))) / 1e6:.1f} million"

    def checks(self) -> str:
        failed = {name for checks in self.each("checks") for name, passed in checks.items() if not passed}
        return f"**failed:** {', '.join(sorted(failed))}" if failed else "passed"


@dataclass
class Real:
    """The outputs of one command. `{name:key}` is the range of the numbers that the pattern `key` finds in them."""

    patterns: dict[str, str]
    outputs: list[str]

    def __format__(self, key: str) -> str:
        found = [re.findall(self.patterns[key], output) for output in self.outputs]
        numbers = [float(number) for run in found for number in run]
        failures = [f"**no result in {found.count([])} of {len(found)} runs**"] if [] in found else []
        return "; ".join([span(numbers), *failures] if numbers else failures) or NOT_RUN
