# Other sizes of chain at full scale

**The problem.** Several sizes of chain had passed only scaled down, or rested on a formula. Two of them failed when they ran at full scale.
All figures are *simulated* at full scale against `ruthless`, with 5% crashed, unless they say otherwise. Each is one run on a fresh seed. A run that is cut has no audit.

| Scenario | Seed | Run | Members on time | Committee p99, ms | Other honest nodes |
|---|---|---|---|---|---|
| `bft-1000`, at 6d8dad2f | 22004 | three slots, every check passed | all 623 | 2,141 | all on time; p99 3,147 at worst |
| `bft-30000`, at 6d8dad2f | 40913 | one slot, cut at 4.1 s | **201 of 236** | a miss; the median is 3,370 | **3% on time** |

## 4,000 validators at home

Against 60% who keep quiet, [the uplinks cannot carry a full blob](bugs/stake-2.md). So we played the length to which a builder falls back. Each run is one slot.

| Blob | Code | Seed | Members on time | Committee p99, ms |
|---|---|---|---|---|
| 13.8 MiB | 6d8dad2f | 31877 | **0 of 123** | |
| 14.1 MiB, cut | with [stake-1](bugs/stake-1.md) fixed | 47129 | **7 of 133** | |
| 9.9 MiB, cut | the same, with the streams' sweep and vouchers | 58321 | all 120 | 2,620 |

**The formula had no margin.** Its overheads were fitted at 10,000 validators, where a full blob is at its limit. Among 4,000 an uplink gave 3.1 MB to samples, nearly all of them colluders',
and 0.8 MB to distributing. A fallback that fails stalls the chain, and one that is too short costs only throughput under attack. So a limit by the uplinks that is less than a full blob now counts for 70%.
The third run changed the code as well as the length, so it does not show what the margin gains by itself, or that all of it is needed. Other sizes and sets without stakes have the margin without a run.

`mid-4000-fallback` plays that length, and a test in `sizing` fails if the two part. Scaled down, as CI runs it, its uplinks are not the limit.

**That margin had a step.** It vanished where the limit reached a full blob, so one more validator took the fallback from 22 to 32 MiB, and a small set on wide uplinks had none.
It now goes by how far a network is from the measured one, in honest validators or in its limit, whichever is further: 30% at half or less, and falling evenly to none.
The sizes between are *derived*, and have not been run.

**The formula also went by heads.** 6,000 keys without stake made 4,000 validators look like 10,000, whose fallback is a full blob. It now adds up the uplinks that are left once the poorest collude.

## 30,000 validators

The data was not the trouble: columns were on disk by 1,401 ms, and samples were in by 2,034 (p99 of all honest nodes). The count was. It allows for 5% of all validators crashing, so it takes
a fixed share of the set, and members polled at most 8,333 a second. Scaled down, a set is small enough for that pace, which is why CI passed.

Two changes bear on this. Without stakes, custodians now vouch unasked. With that, at cdf84e4e, **all 256 members were on time, with a p99 of 1,975 ms,** and so were all 18,600 honest nodes,
with a p99 of 2,667 (seed 9702, the measured world, one slot cut at 4.1 s, 48 GB). A node took in 2.0 MB and sent 8.8 MB, of which 3.3 MB were repair.
The other has not run at this size. With stakes a member still polls, now at up to 25,000 a second, which should pass a count by about 2 s (derived).

By 4.1 s of the first run a node had taken in 2.3 MB and sent 6.5 MB, of which 3.2 MB were streams and 1.5 MB relaying. We have no like run at 10,000, so it is not shown that traffic does not grow.
The run took 39 GB.

**100,000** (*derived* from that run). At least 13,500 yeses were needed, so about 45,000 are there. At 25,000 polls a second a set with stakes needs 3 s for them, and misses the deadline.
Without stakes each member is sent 62,000 vouches, which take about 0.8 s of 50 Mbit/s. [Relaying](stake.md#more-validators) needs uplinks of about 50 Mbit/s as well. 
`doctor` allows for both beyond 16,384 validators. At 100,000 with a third colluding it asks for 51 Mbit/s up and 52 down, where it asked for 5 and 6. With stakes it says that the polls take too long.

**The cliff at 131,072 keys is gone.** A second pass over the pairwise secrets takes 17 ms of CPU for 130,000 keys, and 13 ms for 140,000, where it took 7.5 s (*real*).

## 128 MiB every 6 s

`big-blob-short-slots` has links of 40/100 Mbit/s and a builder of 2 Gbit/s, just above the uplinks that a node demands. It passes *scaled down* to grid 64, in 1,264 ms, which says little about links.
Its run at full scale was killed at 29 GB, before the slot ended, on a machine that was short of memory.

## What a chain can count on

Each goal was held against the tree and the journal. Only `late-deadline` was run anew at full scale, and the tests were read, not run.

| Goal | State | Evidence |
|---|---|---|
| `staked-richest`, `staked-poorest` | See [the manual's table](../docs/performance.md) | [Earlier runs](stake.md) |
| `staked-victims` | Nobody was fooled, on older code | [Seed 7108](streams-at-their-limit.md#all-together-on-fresh-seeds), cut at 4.1 s |
| `short-slots`, `big-blob` | On time, against a weaker `ruthless` | [1,470 and 1,795 ms](earlier-figures.md#other-timings-and-128-mib), with no audit |
| `big-blob-short-slots` | Only scaled down | Its links are derived. |
| `late-deadline` | **A miss** | [151 of 164](narrow-downlinks.md) |
| `bft-1000` | Passed | The first table |
| 4,000 at home against 60% | **A miss** with a full blob, and on time with 9.9 MiB | [The uplinks' floor](bugs/stake-2.md) |
| `bft-30000` | On time in one cut run | Its traffic has not been set beside a like run of 10,000. |
| 100,000, and the cliff at 131,072 keys | Derived; gone | Above |
| An independent attack on the weighted counts | Done | [Its results](attacks-by-running.md), and `crates/verdict/tests/stake_attacks.rs` |
| The example chain with stakes, 6 s slots, its own data, new weights and slashing | Has a test on real processes | `tests/real-chain-staked` |
| A chain's own blob, and evidence against a builder | The same | The cases `chains_own_blob` and `evidence_for_the_chain` |
| A key that can be replaced, and a standby builder | The same | `network_key_replaced` and `standby_builder` |
| A consensus client of 0cca2d5f | The same | `released_client` |
| `doctor` names the links before the join | The same | `doctor_before_the_join` |
| A secret committee | Shown not to work, and the advice is gone | [Why](secret-committee.md) |
