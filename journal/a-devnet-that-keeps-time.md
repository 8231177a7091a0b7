# A devnet that keeps the simulator's times

**Result.** 625 real processes missed where the simulator did not, because the lab's shaper woke them all at once. None misses now. A real member
holds 32 MiB by the deadline on a stock kernel's buffers, and a flooded builder seeds all its bytes. **Crowded interfaces are not mended,** and
a datagram costs what it did.

*Real* figures are from an idle virtual machine of 32 cores (AMD EPYC), one slot each, on the measured world. Old and new took turns, and every run is listed.

## The common tick

In `hostile-liar --grid 32 --silence trust --down-mbit 50`, the simulator has the nodes outside the committee pass at 3,573 ms in the median and 3,705 at p99.
They give up at about 3,950, and their windows count only pongs that come within 400 ms. So they have little room for a late hop.

The shaper rounded every wake-up to a tick of 4 ms that all processes shared, to save interrupts. Twenty processes then queued for each core at the same
instant, while the cores idled in between. One that ran a millisecond late set its pacer's timer past the next tick, so its lead of 5 ms ran out and its
uplink idled. Neither `larkspurd` nor the simulator sleeps like that. The shaper now sleeps by the runtime's `Batching`, as both of those do.

A busy host makes any process late, so the pacer changed too. When it finds that its link has idled, it sends that much further ahead, up to 14 ms, and
returns to 5 ms as its timers become punctual. That takes a full uplink, so a long lead can last into the next slot. A fixed lead of 10 ms was not built: it would make every urgent message wait, and starve the shares of the
uplink that are paced 5 ms ahead. On a machine with a load of 40, the old builder had seeded 749 to 882 kB of its 1,176. That may be the
[lost slot](real-processes.md#a-lost-slot) that was never explained.

| Real, scaled down | Before | After both changes |
|---|---|---|
| Silence trusted: honest nodes that missed, of 219 | 48, 66, 78 | **0, 0, 0** |
| The committee's p99, ms | 2,784, 2,659, 2,720 | 2,632, 2,637, 2,658 |
| A node's wait for a core in the slot, ms | 400, 420, 427 | 205, 187, 213 |
| A node's CPU, ms (*simulated*: 53) | 90, 98, 101 | 115, 104, 113 |
| Default settings: the committee's p99 | 1,871, 1,955, 1,886 | 1,837, 1,839, 1,842 |
| All honest nodes' samples, p99 | 2,580, 2,653, 2,569 | 2,403, 2,391, 2,445 |
| The wait for a core | 311, 303, 316 | 100, 89, 96 |
| CPU | 75, 78, 76 | 96, 90, 93 |

The two changes were not timed apart. The price is CPU, for more wake-ups. A later form wakes once for an arrival: with silence trusted it took 97 to 109 ms in six runs, of a release build
where the others were of the `fast` profile, and again nobody missed. The slowest node came at 3,807 to 3,891 ms, which is still 100 to 170 ms behind the simulator.

The simulator's model was not changed, since it gives each node cores of its own, as a real network does. `usage.csv` now has the wait for a core, which is the host's part.

## A member's true load

`--grid` shrinks the blob faster than the links, so no small run tested holding. Scripted custodians would need a second implementation of the server, and
300 ordinary nodes each keep a quarter of the grid, which is a member's load 300 times. `scenarios/real/member-load.toml` narrows the bands instead:
640 ordinary nodes keep all 128, and a member streams the full blob from those of 384 that are honest.

| Real: the first member's verdict, ms | Runs | A node's CPU; its wait for a core, ms |
|---|---|---|
| 40% `ruthless`, 8 seats, small buffers for all | three misses | 336 to 358; 2,164 to 2,870 |
| 10% `ruthless` and 30% silent, 4 seats, small buffers for members, a builder with cold memory | 3,539, 3,056, 3,060 | 179 to 220; 241 to 615 |
| **The same, with the builder below** (*simulated*: 2,715) | **3,074, 3,088, 3,012** | 175 to 190; 202 to 320 |

The first row measures the machine. A buffer of 416 kB lets datagrams gather for 2 ms and not 10, which cost each node about 100 ms of CPU.
The members' sockets dropped 6,000 to 14,000 datagrams in a run. The shaper reads the socket ahead of its modelled downlink, so the buffer meets bursts that a real link would have smoothed.

**A second member missed in every one of those runs,** and in the simulator too. With every round trip at 300 ms both miss, and with all nodes in Europe and
North America neither does (simulated). A lane has three honest sources here for the 27 of a full network, and we take it that their windows cannot fill so long a path.
The scenario now has those two regions, and the miss is [verdict-23](bugs/verdict-23.md).

In that form, with the later streams and the stronger `ruthless`, **both members held the blob in all six runs,** which passed every check. The slower one took 3,171, 2,785 and 2,815 ms before
[short columns](short-columns.md), and 2,785, 2,701 and 2,898 after (real, beside a devnet of five nodes).

## The builder

A devnet's builder read its floods on its event loop ([admitted-5](bugs/admitted-5.md)), and faulted its memory in during its first slot. It now has the daemon's reading thread, and touches
its memory beforehand, as one would have that had built before. `larkspurd` does not do the latter.

| Real: alone, at full size, under 430,000 costly datagrams a second | Before | After |
|---|---|---|
| Committed at, ms | 252, 242, 250 | 94, 97, 98 |
| Seeded, MB (*simulated*, with no flood: 229.5) | 219.0, 219.9, 221.0 | 227.8, 228.1, 227.8 |

## What a host must carry

*Simulated* at full scale on default settings, before this round's changes to the protocol, with one slot cut at 4.1 s and members dealt at random:

| Scenario | Interfaces | Packets | Members on time | Honest nodes without their samples |
|---|---|---|---|---|
| `crowded-liar` | 233 of 45,000 a second | 36 million | **72 of 126** | 429 |
| `hostile-ruthless` | 240 of 90,000 | 104 million | **26 of 144** | 1,196 |

Nearly all of those packets come within 3.4 s. Without the streams that is 950 and 2,500 a second for each node. A member that streams adds 27,400, which is
250 Mbit/s of pieces, and colluding members stream too. So a host needs (*derived*):

| Hosts | Nodes and members on each | Packets a second, against liars | Against `ruthless` |
|---|---|---|---|
| 240, members at random | 42, and up to 6 | 205,000 | 270,000 |
| 240, members spread evenly | 42 and 2 | 95,000 | 160,000 |
| 400 | 25 and 1 | 51,000 | 90,000 |
| 800 | 13 and 1 | 40,000 | 60,000 |

The worst host sets the p99, so a devnet now gives each host its share of each of its first eight committees. That is the lab's choice of hosts, and no node can tell.
With 500 interfaces of 90,000 and `even_racks`, **all 144 members were on time** against `ruthless`, with a p99 of 3,386 ms, and 8 honest nodes lacked samples
(simulated, the same seed, later code with 113 million packets).
The table has means over the busy time, and leave no room for peaks. Against `ruthless` the honest nodes also send 42 GB, which is 250 Mbit/s from each of 400 hosts.
The simulator charges a node 216 ms there. A devnet's takes about 1.8 times what is charged, which would keep 1,150 cores busy.

`tools/hosts/crowd 15 45000` passed `hostile-ruthless --grid 32` in six runs of six, with a p99 of 1,528 to 1,686 ms and no packet dropped by an interface (real, scaled down). That rehearses
the hosts and the dealing, and not a member's load.

No rule was added for interfaces that carry less. A member cannot hold the blob in fewer than 32,768 datagrams, and colluders choose how many its neighbours get. To stop
streaming on a crowded host while yeses come might pass `crowded-liar`, but only because its liars go on saying "yes". It was not built.

## A datagram's CPU

The goal was half of 15 to 19 µs, and **it is missed.** In a profile of 640 processes on a busy machine the kernel had 40%, led by switching tasks and polling. Most of the largest
functions in the program were the first to run after a wake-up, with cold caches, and none had over 3.2%. So the cost follows wake-ups more than datagrams. The tick was the
way to fewer of those, and it cost verdicts. Making a turn's MACs together would save about a tenth (derived), and was not built.
