# Real processes on one machine, against earlier versions

**Result.** The full blob runs on 32 cores. At `--grid 64`, `calm` takes half as long as the baseline, but **0.3 to 0.5 s longer than before the work on
the worst attack** (569876b). `hostile-liar` is slower too, and **failed two runs of three. `hostile-worst` failed all three,** though by less than it did.
No run had a false "available".

Figures are *real*, from virtual machines of 32 cores (AMD EPYC) that ran nothing else, unless they say otherwise. *Stolen* is the
CPU-seconds that the hypervisor kept from a run. Every run is listed. [overload.md](overload.md#what-the-load-costs-the-committee) has those under a load of puts.

## 1,250 processes (real, scaled down)

```sh
target/release/larkspur devnet scenarios/liveness/calm.toml --grid 64 --seed 101 --no-gateway
```

The versions took turns, with seeds 101, 102 and 103, each built from its own checkout. The [baseline](baseline.md), 4051d1d, has no `--no-gateway`.
`worst` is each version's own adversary. A p99 is a miss if under 99% were on time.

| Scenario | Version | Committee p99, ms | p50, ms | Committee on time, % | All honest nodes, % | CPU a node and slot, ms | Stolen | *Simulated* p99 |
|---|---|---|---|---|---|---|---|---|
| `calm` | 4051d1d | 3,592, 3,012, 2,948 | 1,806, 1,784, 1,760 | 99.3, 100, 100 | 99.8, 100, 100 | 86, 82, 81 | 5, 2, 6 | |
| | 569876b | 1,388, 1,126, 1,190 | 1,118, 1,086, 1,130 | 100 | 100 | 47, 43, 44 | 4, 1, 3 | 982, 949, 985 |
| | **0c2f693** | **1,676, 1,605, 1,680** | 1,540, 1,508, 1,552 | 100 | 100 | 46, 45, 46 | 4, 1, 3 | 1,014, 1,014, 1,022 |
| `hostile-liar` | 569876b | 2,003, 2,123, 2,461 | 1,886, 1,887, 2,004 | 100 | 99.8, 100, 81 | 81, 81, 94 | 2, 2, 12 | 1,961, 2,176, 2,167 |
| | **0c2f693** | **miss, 2,442, miss** | 2,329, 2,333, 2,401 | 81, 100, 98.99 | 80, 100, 99.95 | 78, 70, 75 | 2, 2, 7 | 2,297, 2,439, 2,343 |
| `hostile-worst` | 569876b | three misses | three misses | 0 | 0 | 121, 127, 126 | 1, 17, 14 | 3,732, miss, miss |
| | **0c2f693** | **three misses** | 2,551, 2,683, 3,135 | 84, 76, 60 | 80, 80, 61 | 123, 122, 131 | 2, 66, 6 | 2,299, 2,451, 2,322 |

The failed runs failed `available`. All three of `hostile-worst` at 569876b, and the second at 0c2f693, failed `decided` too, on a host that lagged by 1 to 2.4 s.

**The machine is CPU-bound.** In its busiest half second after slot 0 it was at least 98% busy in 16 of the 21 runs, which include all of `hostile-worst`. At 46 ms each, 1,250
nodes need 1.8 s of all 32 cores (derived), so a verdict that comes in one second cannot be timed here.

- **`calm`** costs the same CPU as at 569876b, but the other nodes no longer wait for the committee to finish: their p99 fell from 2,630-2,650 ms to 1,780-1,910.
  Our reading is that members now share the cores with them. The simulator, where each node has its own, puts the two versions 30 to 65 ms apart.
- **`hostile-liar`** is slower in the simulator too, by 0.2 to 0.3 s at this size, so most of that is the protocol's.

## A lost slot

With seed 101, `hostile-liar` lost the whole of slot 0, with no warning of overload. We ran more at ae12736, two slots each, on a machine with busier neighbours.

| Run | Slot 0: committee on time | Its columns, p50 | Slot 1: slowest member | CPU, ms | Stolen |
|---|---|---|---|---|---|
| `hostile-liar`, seed 101, twice | 0%, 6% | 2,625, 2,623 ms (*simulated*: 1,573) | 2,552, 2,360 ms | 83 | 104, 41 |
| `hostile-worst`, seed 101 | stopped after 80 s | | | | 481 |
| `hostile-worst`, seed 102 | 63% | 1,713 ms (*simulated*: 1,758) | a miss | 124 | 111 |
| `calm`, seed 101 | 100%, by 2,086 ms | 950 ms | 2,771 ms | 60 | 65 |
| `hostile-worst --grid 32`, seeds 101 and 102 | 100%, by 2,444 and 2,491 ms | 1,375, 1,646 ms | 2,412, 2,411 ms | 95, 97 | 38, 48 |

So `hostile-worst` passes with half as many processes, and at grid 64 its columns were on time in the slot that we traced.

The liars' lost slot is something else. It was lost in all four runs of that seed, and on time with the other two seeds. The columns came a second late, which left too little time for the samples,
and nearly everybody said "unavailable". Too few strands had reached honest distributors:

| `hostile-liar --grid 64` | Columns, p50 | Seeds that the builder sent | An honest node distributed |
|---|---|---|---|
| Real, seed 101, slot 0, three runs | 2,547 to 2,625 ms | 3,869, 3,869, 4,089 kB | 59, 60, 62 kB |
| Slots 1 and 2 of the last of those (6 s stolen, 79 ms of CPU) | 1,582, 1,750 ms | 4,318, 4,336 kB | 88, 87 kB |
| *Simulated*, seed 101, slot 0 | 1,573 ms | 4,389 kB | 89 kB |
| *Simulated*, seeds 1000 to 1159, which all pass: the median run, and the slowest two | 1,762; 2,114, 2,135 ms | 4,389 kB | 86; 70, 74 kB |

The real builder sent 7 to 12% less in that slot, which explains only part of it. **The rest is not explained.** It would fit an unlucky draw of distributors, which a devnet's seed
fixes and which weighs more where a blob has few strands; `hostile-worst` missed slot 0 with that seed too. But it is worse than any of the 160 simulated draws, so seeds
lost on their way to honest nodes in a first slot are not ruled out. The next step is to list that slot's distributors.

## The full blob (real, eight validators)

```sh
cargo run --release -- devnet scenarios/real/full-blob.toml
```

It takes a minute, and all seven runs passed every check. In the third of each three, a put of 33,554,384 bytes was confirmed in 14 s and read back in 0.2 s.

| Version | Committee p99, ms | CPU a node and slot | Memory a node | Warning of overload |
|---|---|---|---|---|
| 75a6891 | 2,081, 1,553, 1,529 | 1.3 to 1.8 s | 358 to 378 MiB | a lag of 0.6 to 1.1 s |
| 0c2f693 | 1,862, 1,815, 1,781 | 1.5 s | 348 to 369 MiB | a lag of 0.8 s |
| ae12736 | 1,718 | 1.5 s | 402 MiB | none |

The machine was never more than a third busy. The warning came from decoding the blob on the packet thread, which 3ebac08 moved to the workers.
`tests/default-devnet` holds the default devnet to four cores, and puts and gets 4 MiB.
