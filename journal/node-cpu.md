# A node's CPU with the new roll call, and two regressions

**Result.** The goal was 0.7 times the CPU of f4c723d before the deadline. **It is missed:** a node takes 1.0 to 1.2 times as much against liars, and the same
against `worst`. After the deadline it takes nearly three times as much.

Figures are *real*, from virtual machines of 32 cores (AMD EPYC), unless they say otherwise. The versions took turns, and every run is listed.

## One node at the full size

These are means of twelve nodes outside the committee in their first slot, by [`node_cost`](a-cheap-node.md#one-node-at-the-full-size). "Now" is 42eafda.
The first run of each shared the machine with a simulation. Now's other three had twice as many processes beside them as f4c723d's.

| Scenario | Version | CPU before the deadline, ms | Datagrams both ways | Wake-ups | CPU after it, ms | Sent after it |
|---|---|---|---|---|---|---|
| `hostile-liar` | f4c723d | 103, 111, 100, 95 | 5,680 | 490 | 31, 30, 30, 32 | 0.4 MB |
| | now | 115, 119, 115, 122 | 6,330 | 590 | 86, 73, 83, 84 | 4.3 MB |
| `hostile-worst` | f4c723d | 168, 143, 162, 153 | 14,420 | 750 | 32, 28, 31, 31 | 0.4 MB |
| | now | 139, 154, 148, 163 | 14,720 | 690 | 77, 82, 87, 72 | 5.6 MB |

`worst` is each version's own, and has more tricks now. We take what is sent after the deadline for members fetching the blob to confirm it.

The profile is flat, as it was (a busy Intel Xeon, the slot's first 2.5 s). `sendmmsg` has 19%, BLAKE3 12%, sleeping and waking 9%, finding a peer's secret, key and
address 8%, signatures about 6%, page faults 5% and `recvmmsg` 4%. A lot takes 245 ns, so all 10,000 take 2.5 ms, once or twice in a slot. Segmentation does nothing
for a node, whose datagrams go to different peers.

We tried not watching the socket when a timer is due within the gathering time. It saved 25 to 32 wake-ups and no CPU that we could tell
(114, 122, 124 and 152, 147, 163 ms), and was not committed. What is left to save is datagrams.

### A second look

The code of 7978e8d4, just before its rebase, took turns with f4c723d on an idle machine. That version's `node_cost` gives only the whole slot, of which about 30 ms come after the deadline.

| CPU, ms | f4c723d, whole slot | Now, whole slot | Now, before the deadline | *Simulated*, whole slot |
|---|---|---|---|---|
| `hostile-liar` | 124, 165, 145 | 186, 195, 198 | 102, 114, 116 | 158 |
| `hostile-worst` | 166, 184, 181 | 261, 259, 233 | 160, 165, 149 | 234 |

Before the deadline that is 1.0 and 1.1 times (medians, *derived*), and the simulator's table still holds. We profiled all four seconds against liars, on the busy Xeon:

| Part | Share |
|---|---|
| The kernel: `sendmmsg` 19%, half of it loopback's delivery; sleeping and waking 6%; `recvmmsg` 3%; page faults 3% | 34% |
| BLAKE3, signatures and the erasure code | 20% |
| Finding a peer's secret, key and address, which we take to be misses of the cache | 13% |
| The allocator and copying | 7% |
| All else, of which no function has 1.5% | 26% |

Over half is system calls and cryptography, which the datagrams fix. To reach 0.7, two thirds of all the rest would have to go. The largest single item is the table of
secrets, at 9%. An array by validator number might halve that, for a second way to name a peer in `Keys`, and we did not build it.

## The simulator

It now says what it has charged, as `node_cpu_ms_per_slot`. That was 110 and 163 ms for the two scenarios above, where real nodes took 200 and 230. The gap did not
grow with the datagrams, of which `worst` has twice as many, and the wake-ups are the same in both. So a wake-up now costs 50 µs and not 10, as
[an earlier estimate](a-cheap-node.md#the-problem) had it.

| CPU a slot, ms | *Simulated* | Real | Ratio |
|---|---|---|---|
| `hostile-liar`, full size | 165 (derived) | 192 to 206 | 1.2 |
| `hostile-worst`, full size | 218 (derived) | 216 to 236 | 1.1 |
| `calm`, a devnet at grid 64 | 30 | 37 to 39 | 1.3 |
| `hostile-liar`, a devnet at grid 32 | 47 to 48 | 72 to 77 | 1.6 |

The first two rows are the ones that we fitted to. A devnet also pays for its shaper, its records and crowded caches.

A datagram of costly junk is charged 2.7 µs at a builder (derived), and took a real one 2.3 to 2.7. The simulated builder has the real one's
[sending threads and runs](builder-threads.md). We have not simulated `flooded-builder` at the full size with these costs.

## Two regressions

Each run is one slot, with seeds 101, 102 and 103, and "now" is 13bf715 just before its last rebase. All passed their checks.

| Devnet | Version | Committee p99, ms | *Simulated* | All honest nodes' p99 | CPU a slot, ms |
|---|---|---|---|---|---|
| `calm --grid 64` | f4c723d | 1,896, 1,712, 1,604 | 993, 965, 1,022 | 2,278, 1,850, 1,770 | 50, 44, 43 |
| | now | 1,251, 1,250, 1,327 | 958, 937, 993 | 2,538, 2,550, 2,493 | 37, 39, 39 |
| `hostile-liar --grid 32` | f4c723d | 2,451, 2,484, 2,471 | 2,375, 2,844, 2,431 | 3,102, 3,098, 3,126 | 65, 64, 63 |
| | now | 2,322, 2,608, 2,474 | 2,247, 2,805, 2,569 | 3,498, 3,498, 3,486 | 77, 75, 72 |

**`calm` was the host's, and is gone.** It had been 1,130 to 1,390 ms. The simulator, where each node has its own cores, never showed the loss.
The real committee is fast again now that the other nodes finish long after it, as they did before the loss. That fits [our reading](real-processes.md) that
they had taken its cores. They are 0.7 s later for it.

**`hostile-liar` is the protocol's, and stays.** It had been 1,810 to 2,110 ms at 4c003f4, with the first roll call. The simulator shows the same loss, so it is not the runtime.
These are medians of the committee's p99 over seeds 101 to 115, *simulated* at grid 32:

| Version | Columns | Samples | Verdict | Its range |
|---|---|---|---|---|
| 4c003f4 | 1,591 | 1,793 | 1,888 | 1,459 to 2,203 |
| f4c723d | 1,814 | 2,020 | 2,431 | 2,375 to 2,844 |

- **320 ms are the roll call's, and safety bought them.** The first one polled, and passed as soon as the data was out, but [a flood could silence its deniers](pushed-noes.md). Since then witnesses
  speak unasked, on a timetable that is the same at any size. No seed passes before 2,375 ms, even with its samples in by 1,705.
- **220 ms are later columns.** The builder sends the same bytes, and relays send half as many. That fits [rounds that no peer can shorten](who-sets-the-effort.md), which are
  spread out to avoid duplicates. We did not bisect it. Mending it alone would gain nothing here, since the verdict waits for the timetable.

## Devnets, version against version

Two slots each, with seeds 101, 102 and 103, no audit and no gateway. The versions of each pair took turns. All runs passed their checks, with all honest nodes on time. `worst` is each
version's own. The hypervisor kept 12 to 52 CPU-seconds from each round of the first three pairs, and 2 at most from the last.

| Devnet | Version | Committee p99, ms | All honest nodes' p99 | CPU a slot, ms |
|---|---|---|---|---|
| `calm --grid 64` | f4c723d | 1,860, 2,007, 1,632 | 1,985, 2,092, 1,762 | 46, 48, 43 |
| | dc1fd5fb | 1,347, 1,288, 1,604 | 2,530, 2,530, 2,509 | 40, 40, 41 |
| `hostile-liar --grid 32` | f4c723d | 2,467, 2,492, 2,467 | 3,094, 3,110, 3,106 | 67, 64, 65 |
| | dc1fd5fb | 2,760, 2,514, 2,740 | 3,534, 3,538, 3,542 | 83, 77, 76 |
| `hostile-worst --grid 32` | f4c723d | 2,427, 2,479, 2,472 | 3,102, 3,106, 3,134 | 92, 91, 99 |
| | dc1fd5fb | 2,682, 2,495, 2,782 | 3,574, 3,543, 3,534 | 137, 139, 137 |
| `calm --grid 64` | 4051d1d, the baseline | 2,227, 2,130, 2,169 | 2,698, 2,502, 2,553 | 65, 70, 71 |
| | 7978e8d4 | 1,323, 1,283, 1,303 | 2,493, 2,533, 2,497 | 37, 39, 39 |

**The hostile runs are slower than at f4c723d,** by 20 to 310 ms for the committee and 430 for the others. The simulator moves the same way at grid 32, with the samples in as early as
before, so we put it down to the later roll call. We did not run them at grid 64.
