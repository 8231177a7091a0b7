"""Turns the output of runs into the cells of a table. A cell shows the worst run, or each of them."""

import math
from dataclasses import dataclass
from typing import Any

NOT_RUN = "not run"


def percent(share: float) -> str:
    """Rounds down, so that only a run without a miss shows 100%."""
    return f"{math.floor(share * 1000 + 1e-9) / 10:g}%"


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

    def on_time(self) -> str:
        return percent(min(self.each("committee_on_time")))

    def sampled(self) -> str:
        return percent(min(self.each("honest_sampled")))

    def checks(self) -> str:
        failed = {name for checks in self.each("checks") for name, passed in checks.items() if not passed}
        return f"**failed:** {', '.join(sorted(failed))}" if failed else "passed"
