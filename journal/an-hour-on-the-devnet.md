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

Nothing drifts, and the disks level off at the hour. **Memory is not shown to be flat:** it grew by about 3 KiB a node
each minute, and by half of that in the last two minutes, which is too short to tell. A longer run must settle it. The
lab's own journals grow for as long as a run lasts.
