"""What each step cost when `./test --record` last ran it.

The costs decide only the order of the steps and their shares of the machine. A step that has none gets a guess.
"""

from pathlib import Path
from typing import NamedTuple

from .step import Lane, Step

RECORD = Path(__file__).with_name("costs.tsv")
HEADER = "# step\twall s\tCPU s\tlargest process in MB. `./test --record` writes this.\n"


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float
    memory_mb: float


def read() -> dict[str, Cost]:
    rows = (line.split("\t") for line in RECORD.read_text().splitlines() if not line.startswith("#"))
    return {name: Cost(*map(float, figures)) for name, *figures in rows}


def write(costs: dict[str, Cost]) -> None:
    rows = ("\t".join([name, *(f"{figure:.0f}" for figure in cost)]) + "\n" for name, cost in sorted(costs.items()))
    RECORD.write_text(HEADER + "".join(rows))


def guess(step: Step) -> Cost:
    """A cost on the high side, since a long step that starts late costs more than a short one that starts early."""
    if step.lane is Lane.COMPUTING:
        return Cost(step.guessed_cpu_s, step.guessed_cpu_s, 1000 + 5 * step.guessed_cpu_s)
    return Cost(120, 20, 100)
