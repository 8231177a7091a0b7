# The devnet: links without root, and power cuts without a power switch

All figures are real and scaled down, from virtual machines (AMD EPYC) unless they say otherwise.

## Where to shape the links

A devnet must need neither root nor set-up, and must work the same on one host and on many.

| Option | Why not, or why |
|---|---|
| `tc netem` in network namespaces | Needs root, and a kernel that has `netem`; ours has not. Not built. |
| A relay process for each host | Every datagram would cross the kernel twice, through one bottleneck. Not built. |
| The sender writes the arrival time into the datagram | The first plan. But a full datagram has no room for it on a 1,500 B network, and our hosts' clocks were up to 48 ms apart. Not built. |
| **The sender holds it for the uplink, and the receiver for the path and the downlink** | Chosen. The receiver knows the sender's city from its address, and counts from the kernel's timestamp. |

Both halves use the simulator's own `Link`. To see whether that model is true, 47 nodes ran on a host each
(grid 32, 10 Mbit/s, a builder at 4, a round trip of 80 ms, 1% loss), for three slots:

| Links | Committee p99 | Columns rebuilt, p50 by slot |
|---|---|---|
| simulated | 1,465 ms | 466 ms in slot 2 |
| shaped by the lab | 1,458 ms | 516, 508, 484 ms |
| shaped by the network, `--no-shaping` | 1,450 ms | 480, 496, 484 ms |

## What a node's time goes on

In a profile of 313 nodes on 8 cores (`calm --grid 16`, with the tick below), sending took 2.2% of the machine, delivery
on loopback included. Sleeping and waking took 1.8%, receiving 0.7%, page faults 0.6%, and the protocol's handling of all its
inputs 0.5%. The kernel is the cost, and of its parts only the wake-ups are the lab's to save.

| Waking | CPU a slot | Committee p99, two slots |
|---|---|---|
| at most every 2 ms, each process in its own time (commit 4051d1d) | 44 and 41 ms | 933 and 866 ms |
| **every 4 ms, all at the same instants** | 34 and 32 ms | 946 and 870 ms |

The tick [has since been removed](a-devnet-that-keeps-time.md). It could not grow further, because a node paces only 5 ms ahead of its uplink. But a node that is only receiving can
sleep through several ([a-cheap-node.md](a-cheap-node.md)), which came after the figures here.

| Honest node, shaping and records included | Grid 64 | 128 | 256 |
|---|---|---|---|
| `calm`, CPU a slot | 47 ms | 49 ms | 67 ms |
| `calm`, memory (PSS) | 2.5 MiB | 3.4 MiB | 5.5 MiB |
| `hostile-liar`, CPU a slot | 74 ms | 97 ms | |
| `hostile-liar`, memory | 2.6 MiB | 3.5 MiB | |

The goal is 100 ms and 20 MiB at full size. [There](real-machines.md#the-full-size), memory met it and CPU did not.
An idle node with a view of 10,000 takes 5 MiB. Agreeing on 10,000 keys took 1.1 s of CPU, once, on a busy
machine.

## A power cut

`SIGKILL` alone is no power cut, because the kernel keeps what was written. A node that forgot to sync would pass.
Dropping the page cache needs root. So in a devnet, appended bytes stay in the process until they are synced, and the
kill loses them. That does not tear writes or lose renames; the simulator's disk does both. Real power cuts are in
[real-machines.md](real-machines.md).

Malicious nodes skip the real sync (1a1cf76). No fault strikes them and no check reads their disks, and an honest node's sync
no longer queues behind theirs, as it would not on a machine of its own. [A review](independent-check.md#malicious-nodes-that-do-not-sync)
says what that changes.

A fault that waits for a vote has to strike within microseconds, so the node hands in its vote, writes its journal
and kills itself.

## Whose clock

The chain, the faults and the records follow the machine's uptime, and only the nodes follow the system's clock. If the
chain followed it too, stepping it back would announce a slot twice, and a test would be blaming the node for the lab.

## A size for the machine

313 nodes kept time on 8 cores, so with no arguments a devnet takes at most 40 nodes for each core: grid 64 from 32 cores, 32
from 16, and below that grid 16 with fewer nodes if need be. Held to two cores, it ran 80 nodes with a p99 of 1,094 ms.

On 32 cores that size at first overloaded the host, and took 2.2 to 2.9 s. We made the nodes cheaper and kept the size. At df95488,
`calm` at grid 64 kept the processors at most 77% busy and had a p99 of 1,141 ms (simulated: 987). Half the size had 962 (937), but a quarter of the blob.
With no arguments, at 765ffbf, two runs had every node on time and no warning, with a p99 of 1,480 and 1,130 ms.

## What went wrong

- The first run failed `sampled` for every node. The supervisor's journal was collected before the nodes', so each
  verdict seemed to be on disk before its samples were drawn.
- A busy machine cannot run a devnet on time. `calm --grid 64` on 32 cores that had a load of 50 from other work had 7%
  of the committee on time, and datagrams waited up to 1.7 s. `rough --grid 16` at a load above 100 missed
  `available` in slot 0 (5 of 9 members missed, with waits of 451 ms) and passed the other slots, its audits and 3,029 reads. No
  safety check failed in either. Hence the warning about overloaded hosts, which is measured inside the nodes.
- `faults --grid 16`, without its audit at 59 minutes, passed on that same busy machine.
