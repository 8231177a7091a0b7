# A builder's threads, and why the socket is not `quinn-udp`

**Decision.** A builder answers nobody while it seeds. Threads of its own make the MACs and the system calls, and a strand's seeds cross the kernel
as one packet. Under the junk of `flooded-builder` it seeds 99% of what it does with none.

Figures are *real*, at the full size, over loopback, on a virtual machine of 32 cores (AMD EPYC). The code is fd2c991's, with a switch for each change.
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
- **A thread that reads and checks MACs** was not built. Colluders have keys, so their junk would pass it.

**The event loop is still shared.** It reads for 2 ms at most and then chooses what leaves, which takes it 1.3 µs a datagram where sending took 8.
A flood that outruns it costs the builder some "done"s, and so only keeps it seeding. A devnet's builder has the first two changes and not the threads,
because its link is modelled on the loop's thread. `flooded-builder` has not been run on real machines again.

## A link of 10 Gbit/s

| Seeding | Best 50 ms, Gbit/s |
|---|---|
| Strands, flooded | 1.35, 1.36, 1.35 |
| Direct | 3.17, 3.08, 3.19 |
| With `STRAND_GAP_MIN` at zero: direct, from one thread | 1.99, 1.99, 1.99 |
| the same, from eight (32 cores) | 5.97, 4.98, 7.97 |
| the same, strands | 6.56, 6.59, 7.09 |

These count what the loop hands over, so the threads' queue can flatter the last two rows by up to 1 Gbit/s. **The link is not filled.** As shipped, the
limit is no longer the thread but the gap between strands, which protects the relays' uplinks, and we did not change it or the choice of route.
Without the gap the loop was busy for a quarter of the slot. We suspect the making of strands, which runs one job at a time, and did not profile it.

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
