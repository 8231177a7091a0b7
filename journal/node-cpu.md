# A node's CPU with the new roll call, and two regressions

**Result.** The goal was 0.7 times the CPU of f4c723d before the deadline. **It is missed:** a node takes 1.2 times as much against liars, and the same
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

**`hostile-liar` is the protocol's, and stays.** It had been 1,810 to 2,110 ms at 4c003f4, with the first roll call. The simulator is as slow as the real processes, so it is not the runtime.
With 60% silent a member passes by silence, which takes a whole window, and the timetable for that is the same at any size. We did not bisect the loss.
