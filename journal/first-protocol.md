# The first protocol's figures

These are the measurements of the protocol as it was up to 4c003f4, before [the roll call](pushed-noes.md) and
[the spreading](who-sets-the-effort.md) were redesigned. [docs/performance.md](../docs/performance.md) has the present ones.
They are simulated at full scale unless they say otherwise, and [first-protocol-runs.txt](first-protocol-runs.txt) has every run.

## Against a dishonest majority

60% malicious and 5% down. Each scenario ran whole, five slots, with its own seed and three fresh ones, at 6d5fd32.
Every honest committee member was on time in all 160 slots, and every check passed.

| Scenario | Worst p99, ms | Best p99, ms | All honest nodes on time, at worst | Worst p99 a version ago |
|---|---|---|---|---|
| `hostile-flood` | **2,519** | 2,417 | 99.89% | 2,795 |
| `hostile-turncoat` | 2,451 | 2,391 | 99.99% | 2,562 |
| `hostile-corrupt` | 2,435 | 2,331 | 99.99% | 2,601 |
| `hostile-liar` | 2,395 | 2,297 | 99.99% | 2,550 |
| `hostile-boaster` | 2,380 | 2,301 | 100% | 2,360 |
| `hostile-sleeper` | 2,317 | 2,226 | 100% | 2,418 |
| `hostile-silent` | 2,172 | 1,988 | 99.99% | 2,176 |
| `hostile-slow` | 1,815 | 1,789 | 100% | 1,849 |

The last column is from 5449b99 and before, over other slots, so differences under 100 ms may be luck. The long-term goal is
2.5 s, and the floor is about 2.0. [The journal](the-slowest-percent.md) says where the rest goes.

**At 7015f94 the worst is 2,540 ms.** Each scenario ran again with its own seed, and `hostile-flood` with its worst one too. That
gave 2,519 again, but its own seed went from 2,417 to 2,540, with the same median. We have not found out whether that is luck. The
other seven took 1,790 to 2,375 ms, and every member was on time.

**Our own attacks on the seeding do worse than these,** though every member was on time in each (three slots, one seed):

| Attack | `boycott` | `incite` | `needle` | `hush` | `drain` | `favour` |
|---|---|---|---|---|---|---|
| Committee p99, ms | **3,251** | 2,923 | 2,750 | 2,524 | 2,498 | 2,231 |
| All honest nodes on time | 92.5% | 99.99% | 99.8% | 99.97% | 99.98% | 100% |

`rough` takes 1,886 to 1,918 ms, and `faults` 1,811.

## Targets

| Case | Target | Measured | |
|---|---|---|---|
| The worst hostile scenario | 3.2 s | 2.52 s | met |
| Liars, 3% loss, and views of 80% | 3.7 s | 2.39 to 2.57 s | met |
| 55% liars, and 5% more lose power at 2 s | 3.4 s | 2.10 to 2.27 s | met |
| `calm` | 1.3 s | 1.09 s | met |
| `calm`, the blob a tenth full | 0.9 s | 0.69 s | met |
| Liars, a builder at 1 Gbit/s | 2.2 s | 1.46 to 1.63 s | met |
| Liars, a builder at 10 Gbit/s | 1.8 s | 1.44 to 1.60 s | met |
| Liars, 20,000 nodes | within 5% of 10,000 | 2.25 to 2.36 s, against 2.30 to 2.40 | met |
| The committee on time over 30 hostile slots | 99.9% | 100%, over 160 | met |
| A node's mean upload in `hostile-liar` | 4 MB | 4.4 MB | **missed** |
| A node's mean upload in `calm` | 2 MB | 1.5 MB | met on average |
| The builder's upload in `calm` | 2.2 blobs | 2.0 blobs | met |
| A real node at full size | 100 ms of CPU a slot, 20 MiB | 249 to 270 ms and 10.6 to 11.7 MiB (real, 3946ee4, in runs that congestion failed); 110 to 166 ms and 14 MiB among played liars (below) | CPU missed, memory met |
| Simulating a `hostile-liar` slot | 60 s on 32 cores, 20 GiB | 33 s on 8 cores, 8.4 GiB (the largest is `hostile-slow`, 18.5 GiB) | met |
| A read of 128 KiB against liars, p99 | 1 s | 0.70 and 0.75 s | met |
| A read of a whole blob against liars | 1.5 times its transfer | 1.25 times at worst | met |
| What `rough`'s reads cost the committee's p99 | 3% | +1.1% and -1.0% | met |

A builder beyond 1 Gbit/s gains nothing: it holds back, because the relays' uplinks are then the limit. The upload is the
price of wide bands, which save 0.35 s ([journal](relaying.md#the-upload)). Uploads are means, and a relay in a
weak band sends about twice as much.

## Curves

The deadline holds up to 70% malicious with 5% down, with a builder of 300 Mbit/s, and with 5,000 nodes. At the first two
edges most nodes outside the committee are late, and at the third 1 to 5% are.

**How late a builder may be.** Against liars, a builder that starts 1.2 s late still had the whole committee on
time (p99 3,675 ms), and one 1.4 s late missed. That is one slot each, and a slot's luck is worth 150 ms either
way, so allow **1 s**. Nodes outside the committee have much less to spare: 46% of all honest nodes were on time at 1 s.

## Beside other designs

In the same simulator, with the same sampler and roll call. Committee p99 in ms, one slot and one seed, at an
earlier commit. [The journal](seeding.md) has the details, and what is unfair to each.

| Seeding | `calm`, grid 128 | `hostile-liar`, grid 128 | `hostile-liar`, full scale |
|---|---|---|---|
| **Strands (Larkspur)** | **1,046** | **2,440** | **2,526** |
| Tiles on 152 row bands, pooled by their custodians | 1,883 | not run | 3,518 |
| PANDAS, one copy | as eight | none on time | not run |
| PANDAS, eight copies | 2,260 | none on time | not run |
| PANDAS, eight copies, at its own 10 Gbit/s | 1,164 | 1,352 | 74% on time |

## On real processes

**Real.** [The journal](real-machines.md) has the runs on many machines: those that passed, the largest with
5,000 processes, and those that failed, which include both at full size.

**On crowded hosts,** like those on which the full size failed, the simulator has the whole committee on time if the nodes are told their
share of the packets: 1,867 ms in `calm` and 2,796 in `hostile-liar`. Against liars hardly anybody else is then on time.
[The journal](crowded-hosts.md#results) has those runs, the failed ones without the setting, and real ones at grid 32.

**Real, scaled down.** On one machine of 32 cores, `--grid 64` is 1,250 processes. The [baseline](baseline.md) and
the present version ran alternately, three times each, for two slots:

| Scenario | Version | Committee p99, ms | Committee on time | CPU a slot | Memory |
|---|---|---|---|---|---|
| `calm` | 4051d1d | 3,341, 3,571, 2,356 | 100% | 72 to 100 ms | 2.0 MiB |
| `calm` | 6d5fd32 | 1,384, 1,435, 1,150 (simulated: 985) | 100% | 43 to 47 ms | 2.1 MiB |
| `hostile-liar` | 4051d1d | missed in all three | 12%, 6%, 0% | 140 to 143 ms | 2.1 MiB |
| `hostile-liar` | 6d5fd32 | 1,947, 2,019, 1,851 (simulated: 1,995) | 100% | 79 to 84 ms | 2.2 MiB |

`calm` is 17 to 46% slower than simulated, much of it because 1,250 nodes sync to one disk at once. `hostile-liar` is spared
60% of that at 6d5fd32, and was not at 4051d1d: since 1a1cf76 a devnet's malicious nodes do not sync. So part of its gain is
the lab's and not the protocol's, and we have not measured how much. The whole of `hostile-liar`,
five slots, passed three times of three at 6d5fd32, within 7% of the simulator:

| | Committee p50, ms | Committee p99, ms | All honest nodes on time |
|---|---|---|---|
| Real | 1,958, 1,934, 1,970 | 2,126, 2,134, 2,055 | 99.95% or more |
| Simulated | 1,917 | 2,002 | 100% |

The machine has little to spare, and earlier runs were worse. At 765ffbf three passed with a p99 of 2,279, 2,484 and 2,972 ms. At
8805f1a two failed, while the hypervisor kept much of the processors' time from them. No run had a false "available".
[The journal](a-cheap-node.md) has those runs, and what made the difference.

**For 108 minutes** (`tools/soak/run`, 313 processes, 30% liars, c9ae0be) every node was on time, the p99 did not drift, and the disks
were flat after the hour. Memory rose by another 5%, and was level from 90 minutes ([journal](an-hour-on-the-devnet.md)).

**One node at the full size.** `cargo run --release -p larkspur-lab --example node_cost -- scenarios/liveness/hostile-liar.toml` plays a
simulated network's traffic to twelve real processes, none of them in the committee. Against liars each took a mean of 110 to 166 ms
of CPU a slot (six slots, at df95488 and 765ffbf), which **misses** the goal of 100. In `calm` it took 69 ms. The most memory that any had resident was 14.3 MiB.
