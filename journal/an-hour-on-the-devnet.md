# An hour on the devnet

Real, and scaled down to `--grid 16` (313 processes), at commit 3a72954. The machine was busy with other work, which
is why the grid is 16 and not 64.

**`faults`, whole,** with its audits at 59 minutes: every check passed, with a committee p99 of 1,894 ms. There were
1,147 audit cases and 4,220 reads.

**320 slots with 30% liars.** The whole committee said "available" in every slot.

| Slots | 0 to 79 | 80 to 159 | 160 to 239 | 240 to 319 |
|---|---|---|---|---|
| Median of the slots' committee p99, ms | 1,166 | 1,133 | 1,097 | 1,105 |

| Minutes | 10 | 34 | 57 | 61 | 63 |
|---|---|---|---|---|---|
| Private memory of all processes, MiB | 528 | 581 | 604 | 609 | 610 |
| All nodes' disks, MiB | 509 | 1,702 | 2,797 | 2,969 | 2,971 |

Nothing drifts, and the disks level off at the hour. Memory grew by about 3 KiB a node each minute, and by half of that
in the last two minutes, which was too short to tell.

## `faults` at `--grid 64`

Real, 1,250 processes on one machine of 32 cores, at 33e7339.

| Run | The machine | Result |
|---|---|---|
| First | 26 cores, shared with simulations and a test suite | **Failed:** 56% of the committee on time, and late verdicts. Stopped after its ten slots. |
| Three slots, to find the cause | The same | **Failed:** 3% on time. All 1,250 processes were waiting for a core for four seconds of each slot. |
| Second | All 32 cores, with the other work paused but for a small devnet out of phase | **Passed** every check, with the audits at 59 minutes. Committee p99 1,645 ms; 4,553 audit cases and 4,220 reads. |

The scenario and its seed were the same, and no run had a false "available". In one slot of the run that passed, only 3% of
all nodes said "available", which no check forbids. That led to a fix ([mending.md](mending.md)).

## What grows

**Nothing leaks in the protocol or the store.** Under a counting allocator, in virtual time, a node's heap at slots 384,
448 and 512 is the same to within 1.1 KB (`crates/store/tests/memory.rs` keeps the first two). The 3 KiB a minute is
about what the hour itself takes: a ledger entry, the chain's announcement and a verdict for each slot (*derived*).

A real process also keeps the memory of the worst slot that it has had, because those small things pin glibc's heap.
So it now trims the heap every five minutes, which takes 0.2 ms.

## Ninety minutes

Real, `--grid 16`, 450 slots with 30% liars, on the code of `5449b99` with only the trim added. A preloaded probe read each
process's memory once a slot, and switched the trim off in 42 of the 313. The run had priority on six cores, which it
shared with builds and simulations throughout, and from slot 270 with a devnet of 1,250 processes.

| Slots from | 0 | 75 | 150 | 225 | 300 | 375 |
|---|---|---|---|---|---|---|
| Median of the slots' committee p99, ms | 1,170 | 1,154 | 1,144 | 1,179 | 1,175 | 1,203 |

| KiB a node, mean of 25 slots from | 25 | 150 | 275 | 300 | 325 | 350 | 375 | 400 | 425 |
|---|---|---|---|---|---|---|---|---|---|
| Private memory | 1,585 | 1,752 | 1,849 | 1,867 | 1,877 | 1,890 | 1,940 | 1,954 | 1,996 |
| The same, never trimmed | 1,611 | 1,821 | 1,930 | 1,944 | 1,955 | 1,975 | 2,026 | 2,050 | 2,098 |
| Allocated, with glibc's caches | 705 | 838 | 936 | 946 | 950 | 953 | 956 | 958 | 972 |

The disks held 2,969 MiB at slot 423 and 2,973 at the end, as they did at the hour in the first run.

**Memory is nearly flat after the hour, and not quite.** What is allocated grows by 0.6 KiB a minute. Private memory
grew by 4.7% in 20 minutes. Two thirds of that is one step at slot 384, when the verdict log is first rewritten and its
thread touches fresh pages; it stood still from there to slot 429. The trim is worth 5%, less than was hoped. A run
that shows a long level stretch would have to last two hours or more.

**The run failed its checks.** The whole committee was on time in slots 0 to 430. At slot 429 a copy of 10 GB and the
whole test suite were started on the same host, and the swarm had just joined it on its cores. The load average
rose from 115 to 380, and datagrams waited up to 3 s for their processes. Nine verdicts came after the deadline, and four
slots missed `expect.available`. No verdict was false or changed, and every blob was rebuilt. The last column above is
that overload. The run was not repeated.

## A hundred and eight minutes

Real, `--grid 16`, the same scenario for 540 slots, at c9ae0be, by `tools/soak/run`. The machine had six cores and nothing else to do.
**Every check passed,** and every honest node was on time in every slot.

| Slots from | 0 | 90 | 180 | 270 | 360 | 450 |
|---|---|---|---|---|---|---|
| Median of the slots' committee p99, ms | 1,134 | 1,134 | 1,127 | 1,117 | 1,119 | 1,131 |

| Mean of ten minutes from | 11 | 31 | 51 | 61 | 71 | 81 | 91 | 101 (eight) |
|---|---|---|---|---|---|---|---|---|
| Anonymous memory of all processes, MiB | 534 | 565 | 590 | 604 | 613 | 624 | 633 | 634 |
| All nodes' disks, MiB | 668 | 1,530 | 2,391 | 2,603 | 2,603 | 2,603 | 2,604 | 2,604 |

The p99, the disks and the number of open files do not drift. **Memory is level from 90 minutes, and not from 60.** Between the two it
rises by 5%, or 95 KiB a node, nearly all in two steps: 22 MiB at minute 77 and 9 at minute 90. Those are when the verdict log is first
and next rewritten. The third rewrite, at minute 103, left no step.

A first attempt **failed** and was stopped after 95 slots. It ran on a machine that we were also using for simulations, and that lost up to
45% of its time to the hypervisor. In two slots, 2 and 3 members missed. We moved the run, and changed only its length.

## The lab's journals

Under `--slots 0` they grew by about 480 KB a slot at this size until the run was stopped. Now the supervisor moves them
into the history after every slot, and punches a hole where they were. Writers only append, so they need no lock and no
rotation, and a paused one loses nothing. The history still grows, by 60 KB a slot, because every slot must be judged.
