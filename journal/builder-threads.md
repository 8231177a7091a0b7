# A builder's threads, and why the socket is not `quinn-udp`

**Decision.** A builder answers nobody while it seeds. Threads of its own make the MACs and the system calls, and a strand's seeds cross the kernel
as one packet. Another thread reads its socket meanwhile. Under the junk of `flooded-builder` it seeds 98 to 100% of what it does with none. It reaches
7 Gbit/s of a link of 10, and the committee would gain nothing from the rest.

Unless they say otherwise, figures are *real*, at the full size, over loopback, on a virtual machine of 32 cores (AMD EPYC). The code is fd2c991's, with a switch for each change.
Each builder had 16 cores, which it shared with its flood, and another ran beside it. There were three runs of each, and all are listed. The
hypervisor kept 47 CPU-seconds from the third round, and under one from the others.

```sh
cargo run --release -p larkspur-lab --example builder_cost -- scenarios/liveness/flooded-builder.toml
```

## The flood

The builder [lost its slots](full-size.md#why-they-failed) to 430,000 small datagrams a second. We had blamed the cost of reading them. It was the
answers. Hellos had a tenth of the uplink's *bytes* ahead of the strands, and each is a system call.

| Builder at 500 Mbit/s | Flood | MB by 1.75 s | Replies, thousands | CPU of the event loop, ms |
|---|---|---|---|---|
| As it was | no | 107.8, 108.2, 105.8 | | 1,217, 1,154, 1,324 |
| | yes | **97.2, 97.1, 94.3** | 302, 268, 186 | 3,993, 4,003, 3,783 |
| No replies while seeding | yes | 107.5, 107.4, 106.2 | 36, 36, 28 | 3,995, 4,002, 3,681 |
| and segmentation | yes | 108.2, 107.5, 105.1 | 41, 43, 29 | 3,786, 3,877, 3,600 |
| and a sending thread (kept) | no | 108.2, 108.2, 107.0 | | 194, 185, 223 |
| | yes | **107.5, 107.6, 106.2** | 38, 39, 28 | 3,498, 3,760, 3,787 |

So the share went from 89 or 90% to 99.3 or 99.4%, and the first change alone does that. The replies that are left come after the seeding has ended.
The other two changes are slack for a slower machine, and what a faster link needs.

- **Charging a hello as a full datagram** had mended this flood in a first trial. We did not keep it: it would cut a busy node's hellos tenfold, and leaves
  the replies unbounded whenever the uplink has room, which at 10 Gbit/s is always.
- **A thread that reads and checks MACs** is not enough. Colluders have keys, so their junk would pass it.

## Reading on another thread

The junk was still read by the loop that chooses what leaves, and took three quarters of it. But a seeding builder acts on one message only: each validator's
first "done". So for that time it gives its driver a `Screen`, and a thread drops all else. Nobody can then cause the loop more work than a healthy network does.

| Five busy cores (Intel Xeon), shared with the flood | MB by 1.75 s, no flood | With it | Datagrams that reached the loop, thousands | Its CPU, ms |
|---|---|---|---|---|
| The loop reads | 104.5, 108.3, 107.8 | 105.4, 108.3, 106.8 | 1,435, 1,484, 1,491 | 3,144, 2,829, 3,116 |
| A thread reads (fde2155a) | 107.7, 108.5, 108.2 | 105.5, 107.8, 108.2 | 106, 113, 112 | 463, 453, 447 |

What still reaches the loop comes after the seeding, which ends at 3.7 s. So this buys room, and no speed at 500 Mbit/s.

A hello that comes during the seeding is now lost, where it had waited, and what the thread drops is not in the metrics. The simulator's builder and a devnet's have no such
thread, since their links are modelled on the loop, so they pay for junk as before. `flooded-builder` has not been run on real machines again.

## A link of 10 Gbit/s

A least gap of 450 µs between strands, which was meant to spare the relays, held any builder to 1.35 Gbit/s. It is gone. Without it we measured 7 Gbit/s, and
suspected the making of strands. But that was also just the pace of the timetable after its pause, which is now 10 Gbit/s. The rate did not move:

| At 7978e8d4, or just before its rebase | Best 50 ms, Gbit/s |
|---|---|
| 8 cores | 6.59, 7.10, 7.10 |
| 16 cores | 7.10, 7.10, 5.59, 7.10, 7.10, 7.10 |
| 32 cores | 5.59, 6.59, 6.59 |
| 32 cores, shared with the flood | 4.09, 5.59, 5.59 |
| 16 cores, and 40 batches kept ready in place of 8 (not kept) | 7.94, 7.96, 6.97 |

These count what the loop hands over, so the threads' queue can flatter them by up to 1 Gbit/s. **The link is not filled, and cores beyond eight do not help.** The rates
differ by whole jobs of 128 strands, and jobs run one at a time. With strands in stock the next limit is the loop, which takes 300 ms to put 301 MB into datagrams: 8 Gbit/s.
Both could be spread over threads. We did not do it, because the verdict does not wait for the builder.

### What the committee waits for

The aim was 1,350 ms against liars. These are *simulated* at full scale, one slot of the scenario's seed each, with the roll call that polls in a window of 400 ms.

| Builder at 10 Gbit/s, p99 in ms | Members' columns | Their samples | All honest nodes' columns | **Committee** | `calm`: committee, and a node's kB |
|---|---|---|---|---|---|
| With the gap | 1,138 | 1,267 | 1,170 | **1,927** | 1,004; 1,610 |
| Without | 938 | 1,031 | 1,107 | **1,744** | 1,015; 2,104 |
| and pages with a slack of 220 ms, not 900 (not kept) | 876 | 970 | 1,155 | **1,685** | |
| and no pauses in the timetable (not kept) | 706 | 911 | 1,234 | **1,767** | |
| As kept (7978e8d4) | 875 | 973 | 1,184 | **1,762** | 1,007; 2,234 |

So the gap cost 170 ms against liars, and saved a healthy network a quarter of its bytes. Beyond that, members get their data sooner and decide no sooner. These liars never say "yes", so no
count can pass at any pace, and a member needs a whole window in which few honest custodians lack their columns. The last of them have those at 1.1 to 1.2 s however the builder sends.

**The floor is about 1,450 ms** (*derived*). An honest custodian relays 1,480 pieces, which take 600 ms of 25 Mbit/s. The three hops add about 250, the window 400 and its
last round trip 200. Reaching 1,350 takes faster nodes or a shorter window, and safety rests on the window.

## `quinn-udp`

Version 0.6.3 has the kernel's arrival times, which 0.5 lacks. `socket_costs` ran both at fd2c991. These are ns for a datagram, the median of three runs.
In one of the three, ours took 4,176 and 4,400 to send polls and pieces.

| Traffic | Send: ours | `quinn-udp` | Receive: ours | `quinn-udp` |
|---|---|---|---|---|
| Polls, 16 recipients | 3,139 | 3,825 | 842 | 941 |
| Pieces, 16 recipients | 3,217 | 3,953 | 991 | 1,077 |
| Seeds, 44 for one recipient | 589 | 171 | 945 | 147 |

It wins on seeds because its receiver takes a run as one packet, so loopback never cuts it up. But nearly all that a node sends is single datagrams for
different peers, and it has no `sendmmsg`. We kept our own socket for that, and for three things that it does not let us choose:

- It merges arrivals, which then share one timestamp, and each buffer must hold 64 KiB. The downlink's gauge reads the gaps between arrivals.
- It forbids fragments. Our datagrams fill 1,500 B, so a peer behind PPPoE or a tunnel would get no data at all.
- It does not count dropped datagrams, which the verdict needs, so some `unsafe` would stay.

A run that the kernel refuses is sent again as single datagrams. That is not remembered, since one peer on a narrow path could then turn the offload off for all.
