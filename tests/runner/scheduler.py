"""Runs steps side by side: each as soon as what it needs has passed and its lane has room, longest first.

Real-time tests mostly wait, so their processors are mostly idle. Short simulations run as *fillers* meanwhile, under
`SCHED_IDLE`: Linux takes the processor from such a thread the moment that another wants it. They stay off the
processors of the tests that run alone, because Linux is slower to spread a burst over processors that are not idle.
"""

import contextlib
import math
import os
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from . import cores, costs
from .costs import Cost
from .step import THREADS, Lane, Outcome, Step

# Steps this brief go before the longest, since they delay nothing and a lint should not fail at the very end.
BRIEF_S = 10
# A computing step gets a thread for so many seconds of CPU, so that none is left running alone at the end.
CPU_S_PER_THREAD = 200
THREADS_MAX = 16
# Computing steps seldom keep all their threads busy, so the lane starts this many for each processor.
THREADS_PER_CORE = 1.4
# A real-time step is given this many times the processors that it uses on average, since it works in bursts.
REAL_TIME_SLACK = 2
REAL_TIME_CORES_MIN, REAL_TIME_CORES_MAX = 0.25, 4
# Their nodes have about 500 threads a test, and Linux may have only 32,768 thread IDs.
REAL_TIME_STEPS_MAX = 32
# The share of the machine's memory that a lane's steps may be expected to use.
MEMORY_SHARE = 0.7
# There are about as many fillers as the lanes leave processors idle.
FILLERS_MAX = 9
# A filler may get no turn for minutes, so it must be short and hold little memory.
FILLER_CPU_S_MAX, FILLER_MEMORY_MB_MAX = 150, 2000


@dataclass(frozen=True)
class Result:
    step: Step
    outcome: Outcome
    remark: str
    # Seconds from the start of the whole run.
    began_s: float
    cost: Cost
    output: str


@dataclass(frozen=True)
class Running:
    step: Step
    process: subprocess.Popen[bytes]
    began_s: float
    log: Path
    is_filler: bool


class Scheduler:
    """Runs `steps`, with each one's output in a file under `logs`, and tells `report` of each end."""

    def __init__(self, steps: list[Step], logs: Path, report: Callable[[Result], None]) -> None:
        self.logs, self.report = logs, report
        self.cores = sorted(os.sched_getaffinity(0))
        recorded = costs.read()
        self.costs = {step.name: recorded.get(step.name) or costs.guess(step) for step in steps}
        # A step that is needed but not among these is taken to be done.
        self.needed = {need for step in steps for need in step.needs} & self.costs.keys()
        self.waiting = sorted(steps, key=self.urgency, reverse=True)
        self.running: dict[int, Running] = {}
        self.outcomes: dict[str, Outcome] = {}
        self.computing_cores = self.cores
        self.memory_mb = MEMORY_SHARE * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**20
        self.began = time.monotonic()

    def run(self) -> None:
        try:
            while self.waiting or self.running:
                self.drop_hopeless()
                self.start_what_fits()
                if self.running:
                    self.await_an_end()
        finally:
            for pid in cores.family(self.running):
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGINT)

    def now_s(self) -> float:
        return time.monotonic() - self.began

    def urgency(self, step: Step) -> tuple[bool, bool, bool, float]:
        cost = self.costs[step.name]
        length_s = cost.cpu_s if step.lane is Lane.COMPUTING else cost.wall_s
        # A wide step ends with few of its threads busy, so the narrow ones must be left to run beside that.
        is_wide = step.lane is Lane.COMPUTING and self.threads(step) > 1
        return step.name in self.needed, length_s <= BRIEF_S, is_wide, length_s

    def threads(self, step: Step) -> int:
        wanted = math.ceil(self.costs[step.name].cpu_s / CPU_S_PER_THREAD)
        return max(1, min(wanted, THREADS_MAX, len(self.cores)))

    def weight(self, step: Step) -> float:
        """How many of its lane's processors a step takes."""
        if step.lane is Lane.COMPUTING:
            return self.threads(step) / THREADS_PER_CORE
        wall_s, cpu_s, _ = self.costs[step.name]
        return min(max(REAL_TIME_SLACK * cpu_s / max(wall_s, 1), REAL_TIME_CORES_MIN), REAL_TIME_CORES_MAX)

    def running_in(self, lane: Lane) -> list[Step]:
        return [running.step for running in self.running.values() if running.step.lane is lane]

    def fillers(self) -> dict[int, Running]:
        return {pid: running for pid, running in self.running.items() if running.is_filler}

    def has_cores_for(self, step: Step, lane_cores: int) -> bool:
        fillers = [running.step for running in self.fillers().values()]
        others = [other for other in self.running_in(step.lane) if other not in fillers]
        if not others or step.lane is Lane.ALONE:
            return not others
        load = sum(map(self.weight, others))
        if step.lane is Lane.REAL_TIME:
            return load + self.weight(step) <= lane_cores and len(others) < REAL_TIME_STEPS_MAX
        return load < lane_cores

    def has_memory_for(self, step: Step) -> bool:
        others = self.running_in(step.lane)
        return not others or sum(self.costs[each.name].memory_mb for each in [*others, step]) <= self.memory_mb

    def drop_hopeless(self) -> None:
        for step in list(self.waiting):
            if failed := [need for need in step.needs if self.outcomes.get(need) not in (None, Outcome.PASSED)]:
                self.waiting.remove(step)
                self.finish(Result(step, Outcome.FAILED, f"not run without {failed[0]}", 0, Cost(0, 0, 0), ""))

    def start_what_fits(self) -> None:
        passed = {name for name, outcome in self.outcomes.items() if outcome is Outcome.PASSED}
        ready = [step for step in self.waiting if self.needed.intersection(step.needs) <= passed]
        begun = [running.step for running in self.running.values()]
        unfinished, active = ({step.lane for step in [*steps, *begun]} for steps in (self.waiting, ready))
        shares = cores.divide(self.cores, unfinished, active)
        if shares.get(Lane.COMPUTING, self.computing_cores) != self.computing_cores:
            self.computing_cores = shares[Lane.COMPUTING]
            computing = {pid for pid, running in self.running.items() if running.step.lane is Lane.COMPUTING}
            cores.move(computing - self.fillers().keys(), self.computing_cores)
        for lane, share in shares.items():
            # A step that waits for cores is not overtaken, or it would wait until all narrower ones had run.
            # One that waits for memory is, or the cores would idle.
            for step in (step for step in ready if step.lane is lane):
                if not self.has_cores_for(step, len(share)):
                    break
                if self.has_memory_for(step):
                    self.start(step, share)
        if self.computing_cores != self.cores:
            self.start_fillers([step for step in ready if step in self.waiting])
        else:
            self.promote_fillers()

    def start_fillers(self, ready: list[Step]) -> None:
        for step in ready:
            _, cpu_s, memory_mb = self.costs[step.name]
            is_small = cpu_s <= FILLER_CPU_S_MAX and memory_mb <= FILLER_MEMORY_MB_MAX
            if step.may_fill and is_small and len(self.fillers()) < FILLERS_MAX and self.has_memory_for(step):
                self.start(step, self.cores[: -cores.RESERVED[Lane.ALONE]], is_filler=True)

    def promote_fillers(self) -> None:
        """Makes the fillers ordinary steps. Linux allows that only to root, and else they end as cores fall idle."""
        for pid, running in self.fillers().items():
            cores.move([pid], self.cores)
            if cores.leave_idle_class(pid):
                self.running[pid] = replace(running, is_filler=False)

    def start(self, step: Step, share: list[int], is_filler: bool = False) -> None:
        threads, niceness, environment = self.threads(step), 0, {**os.environ, **step.environment}
        # Others wait for a build, so it gets every processor that it can use. Next come the steps whose threads
        # wait for each other, since one that is kept from its processor holds up the rest, and then the long steps.
        if step.lane is Lane.COMPUTING and step.name not in self.needed:
            niceness = 15 if threads == 1 else 5 if THREADS in step.command else 10
            limit = str(max(threads, min(4, len(share))))
            environment |= {"RAYON_NUM_THREADS": limit, "RUST_TEST_THREADS": limit}

        def confine() -> None:
            os.sched_setaffinity(0, share)
            os.nice(niceness)
            if is_filler:
                os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))

        command = [str(threads) if argument == THREADS else argument for argument in step.command]
        log = self.logs / f"{step.name}.log"
        log.parent.mkdir(parents=True, exist_ok=True)
        with log.open("wb") as output:
            # `env` makes a program that cannot be started the failure of one step, and not of the run.
            process = subprocess.Popen(
                ["env", *command],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                preexec_fn=confine,
            )
        self.waiting.remove(step)
        self.running[process.pid] = Running(step, process, self.now_s(), log, is_filler)

    def await_an_end(self) -> None:
        pid, status, usage = os.wait4(-1, 0)
        # As a container's first process, this also inherits orphans.
        if not (ended := self.running.pop(pid, None)):
            return
        ended.process.returncode = os.waitstatus_to_exitcode(status)
        output = ended.log.read_text(errors="replace")
        outcome, remark = ended.step.judge(ended.process.returncode, output)
        cost = Cost(self.now_s() - ended.began_s, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024)
        self.finish(Result(ended.step, outcome, remark, ended.began_s, cost, output))

    def finish(self, result: Result) -> None:
        self.outcomes[result.step.name] = result.outcome
        self.report(result)
