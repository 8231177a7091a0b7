# What the fixes of the verdict cost

All figures are **simulated**, at full scale, on the built-in world. Each cell is the range of three seeds, with one slot each, and 2bef8d9 ran on
the same seeds as the commit beside it.

| Scenario | Commit | Committee p99, ms | Committee on time | All honest nodes on time |
|---|---|---|---|---|
| `calm` | 2bef8d9 | 1,112 to 1,118 | 100% | 100% |
| | 0bfd2df8 | 1,101 to 1,124 | 100% | 100% |
| `hostile-silent` and `late-notice` | 2bef8d9 | 2,800 to 2,838 | 100% | 99.7 to 99.9% |
| | d2cc23b4 | 2,829 to 2,846 | 100% | 99.9% |
| `hostile-worst` | 2bef8d9 | 3,275 to 3,340 | 100% | 99.3 to 99.6% |
| | d2cc23b4 | 3,300 to 3,340 | 100% | 99.5 to 99.8% |
| `deny-silent` | 2bef8d9 | 3,376 to 3,401 | 100% | 4% |
| | 0bfd2df8 | 3,379 to 3,424 | 99.3 to 100% | 4% |
| `crowded-liar` | 2bef8d9 | 2,938 to 3,422 | 100% | 86 to 96% |
| | 01c876e2 | 3,170 to a miss | 97.7 to 100% | 34 to 65% |
| | 2bef8d9 | 3,210 to 3,250 | 100% | 92 to 94% |
| | d2cc23b4 | a miss | 98.0 to 98.7% | 44 to 47% |

The hostile runs send 4 to 8% more datagrams, and `crowded-liar` a quarter more. Only d2cc23b4 has the margin of [admitted-1](bugs/admitted-1.md), which was then taken back, and which
matters only where members pass by count.

With a blob of 600 kB against `worst`, every node now fetches it ([storm-2](bugs/storm-2.md)). On one seed the committee's p99 went from 1,717 to
1,736 ms, and a node's mean upload from 4.0 to 6.3 MB (at 01c876e2). That run takes 28 GB. The same blob under denial did not end in the five minutes
that it was given.

Nobody was fooled in `victims` at d2cc23b4, nor in `victims`, `closed-port` and `moving-victims` at 0bfd2df8, with one seed each. The other scenarios,
among them `hostile-flood`, have not run at full scale since the fixes.

## After the steady clock, verdict-20 and the earlier handover

At 6b963499, with one slot of a fresh seed, `hostile-worst` took 3,347 ms with 99.7% of the honest nodes on time, and `hostile-silent` 2,829 ms with all of them. The whole committee was on time in both.

## After the margin for crashes, and the look back

With both [admitted-1](bugs/admitted-1.md) and [admitted-2](bugs/admitted-2.md), in one slot each. The earlier figures are of other seeds, from above or from [performance](../docs/performance.md).

| Scenario | Committee p99, ms | Earlier | Committee on time | All honest nodes on time |
|---|---|---|---|---|
| `calm` | 1,447 | 1,101 to 1,124 | 100% | 100% |
| `hostile-silent` | 2,821 | 2,829 | 100% | all but 1 of 3,500 |
| `hostile-worst` | 3,423 | 3,347 | 100% | 99.9% |
| `deny-silent` | 3,415 | 3,379 to 3,424 | 100% | 4% |
| `deny-some` | 3,092 | 3,020 | 100% | 100% |
| `deny-third` | 2,637 | 2,811 to 2,901 | 100% | 100% |

Nobody was fooled in `victims` at 7dd9c4ff, which has both, on a fresh seed.

`crowded-liar` ran with the margin and without the look back. It lost members: see [checks-2](bugs/checks-2.md).

## The last verdict, beside 2bef8d9

One slot of one fresh seed, which was the same for both. 5995db47 has the last change to the verdict.

| Scenario | Committee p99 at 2bef8d9, ms | At 5995db47 | Honest nodes that missed, of 3,500, at 2bef8d9 | At 5995db47 |
|---|---|---|---|---|
| `hostile-silent` | 2,796 | 2,833 | 11 | 5 |
| `hostile-liar` | 2,811 | 2,839 | 8 | 4 |
| `hostile-flood` | 2,819 | 2,863 | 21 | 14 |
| `late-notice` | 2,796 | 2,855 | 11 | 1 |
| `hostile-worst` | 3,306 | 3,384 | 30 | 18 |

All 143 honest members were on time in each. The runs have 5 to 9% more datagrams.

On that seed nobody was fooled at 5995db47 in `closed-port`, `stalled-link`, `drained-queue`, `detour` and `small-junk`, nor in the first two of the five slots of `victims`.
At 34745ddd `hostile-silent`, `hostile-worst` and `victims` have the same trace hashes as at 5995db47 (scaled down to a grid of 16).

`hostile-liar` also ran twice on 1,250 processes, at a grid of 64 on 32 idle cores (**real, scaled down**). The committee was on time in both slots of each run.
Its p99 was 2,981 and 3,011 ms, for 2,908 and 2,970 at 2bef8d9, and the processes took 7% more processor time.
