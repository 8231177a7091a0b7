"""Runs the tests. It first installs the outside tools that need no root, and builds what the tests need.

  ./test quick      what to run before each commit: the lints, and the tests that take seconds
  ./test            everything
  ./test NAME...    the steps that have NAME as a part of their name, or as several. It may have wildcards.

For example: calm, scenario/calm, case/full_disk, 'clock_*', tests/archive, rust/store, lint, bug/storm-2.
Each step's output is kept in target/test-logs.
"""

import argparse
import os
import signal
import subprocess
import sys
from collections import Counter

from . import costs, plan, suites
from .report import Report
from .scheduler import Scheduler
from .step import Outcome, Step

# A run of more steps than this ends with a table, and prints only the output of those that do not pass.
FEW_STEPS = 8


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./test", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--list", action="store_true", help="print the steps, and run none")
    parser.add_argument("--skip", action="append", default=[], metavar="NAME", help="leave these steps out")
    parser.add_argument(
        "--prebuilt",
        action="store_true",
        help="install nothing, and test $LARKSPUR and $LARKSPURD, or else what target/release has",
    )
    parser.add_argument("--record", action="store_true", help=f"write the steps' costs to {costs.RECORD.name}")
    return parser.parse_intermixed_args()


def named(steps: list[Step], patterns: list[str]) -> list[Step]:
    for pattern in patterns:
        if not any(step.is_named_by(pattern) for step in steps):
            sys.exit(f"no step is named by {pattern!r}; ./test --list prints them all")
    return [step for step in steps if any(map(step.is_named_by, patterns))]


def choose(steps: list[Step], names: list[str], skips: list[str]) -> list[Step]:
    """The steps that are asked for, and those that they need."""
    if twice := [name for name, count in Counter(step.name for step in steps).items() if count > 1]:
        sys.exit(f"two steps have the name {twice[0]}")
    if unknown := {need for step in steps for need in step.needs} - {step.name for step in steps}:
        sys.exit(f"a step needs {unknown.pop()}, which is no step")
    chosen = [step for step in named(steps, names or ["*"]) if not any(map(step.is_named_by, skips))]
    wanted = {name for step in chosen for name in (step.name, *step.needs)}
    return [step for step in steps if step.name in wanted]


def set_environment(is_prebuilt: bool) -> None:
    if not (is_prebuilt and "LARKSPUR" in os.environ):
        os.environ["LARKSPUR"] = str(suites.TARGET / "release/larkspur")
        os.environ["LARKSPURD"] = str(suites.TARGET / "release/larkspurd")
    if os.environ.get("CI") == "true":
        # Nothing is built twice there, and incremental builds are slower, larger and less optimised.
        os.environ["CARGO_INCREMENTAL"] = "0"
        # A panic still names its line, and a backtrace its functions.
        os.environ["CARGO_PROFILE_DEV_DEBUG"] = os.environ["CARGO_PROFILE_FAST_DEBUG"] = "0"


def main() -> int:
    asked = options()
    is_quick = asked.names == ["quick"]
    steps, names = (plan.quick(), []) if is_quick else (plan.everything(asked.prebuilt), asked.names)
    steps = choose(steps, names, asked.skip)
    if asked.prebuilt:
        steps = [step for step in steps if step.name not in (plan.PACKAGES, plan.CARGO_TOOLS, plan.RELEASE)]
    if asked.list:
        print("\n".join(f"{step.name}\t{step.lane.value}" for step in steps))
        return 0
    set_environment(asked.prebuilt)
    # The steps would otherwise inherit a SIGINT that is ignored, as it is in the background of a shell.
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.default_int_handler)

    report = Report(len(steps), is_verbose=len(steps) <= FEW_STEPS and not is_quick)
    scheduler = Scheduler(steps, suites.TARGET / "test-logs", report.add)
    try:
        scheduler.run()
    except KeyboardInterrupt:
        print("\nInterrupted, while these ran:", *(running.step.name for running in scheduler.running.values()))
        return 130
    finally:
        if asked.record:
            record(report, is_whole=not (asked.names or asked.skip or scheduler.waiting or scheduler.running))
    if len(steps) > FEW_STEPS and not is_quick:
        report.print_table()
    if any(result.outcome is Outcome.SKIPPED for result in report.results):
        if packages := subprocess.check_output([".ci/missing", "apt"], text=True).split():
            print("Some tests need system packages: sudo apt-get install", *packages)
    print(f"It took {scheduler.now_s():.0f} s on {len(scheduler.cores)} cores.")
    return int(report.conclude()[Outcome.FAILED] > 0)


def record(report: Report, is_whole: bool) -> None:
    """Writes the costs of the steps that passed. A whole run also forgets the steps that are gone."""
    ran = {result.step.name for result in report.results}
    kept = {name: cost for name, cost in costs.read().items() if name in ran or not is_whole}
    passed = (result for result in report.results if result.outcome is Outcome.PASSED)
    costs.write(kept | {result.step.name: result.cost for result in passed})
