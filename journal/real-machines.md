# What broke on real machines

Every figure here is real and scaled down, or simulated where it says so. The hosts were virtual machines (AMD EPYC) that
share their processors with others, joined by a tunnel in user space with an MTU of 1,500. Their speeds differ by up to a
factor of two, and some lost a fifth of their time to their neighbours. The builder had a host to itself. Clocks, found up to
48 ms apart, were set from the builder's before each run.

**The full size has not been run.** It needs about 250 machines of 8 cores. Our provider could not start 256 of them, nor, twenty
minutes later, 128. The largest run is `calm` at grid 256: 5,000 processes and an 8 MiB blob. `hostile-liar` has passed only at grid 64.

## Growing, beside the simulator

Committee times in milliseconds. The simulator ran the same commit, scenario and seed.

| Scenario, grid | Nodes, hosts x cores | Slots | Real p50, p99 | Simulated p50, p99 | Checks | Commit |
|---|---|---|---|---|---|---|
| `calm` 64 | 1,250 on 64 x 2 | 3 | p99 1,651 | p99 1,005 | pass | 4051d1d, the first that worked |
| `calm` 128 | 2,500 on 64 x 8 | 2 | 1,026, 1,058 | 1,003, 1,038 | pass | abde083 |
| `calm` 256 | 5,000 on 64 x 8 | 2 | 1,170, 1,611 | 1,033, 1,070 | pass | abde083 |
| `hostile-liar` 64 | 1,250 on 30 x 8 | 5 | 1,826, 2,300 | 1,949, 2,096 | pass | b75e4fd |
| `victims` 64 | 1,250 on 30 x 8 | 5 | p99 2,175; nobody fooled | | pass | b75e4fd |

These runs were worse:

| Scenario, grid | Hosts x cores | Committee on time | Cause |
|---|---|---|---|
| `calm` 64 | 16 x 8 | 99.3%, p99 3,831 | 1 |
| `hostile-liar` 64 | 16 x 8 | 92.7% | 1 |
| `calm` 128 | 16 x 8 | 35.0%, and `decided` failed | 1, and processors 95% busy |
| `hostile-liar` 64 | 64 x 2 | 97.0% | 2 |
| `hostile-liar` 64 | 64 x 8 | 93.9% | 3 |
| `hostile-liar` 128 | 64 x 8 | 97.5% | 3 |

No run had a false "available", a changed verdict or a wrong byte.

## The causes

We expected bytes and coding to be the limit. They never were: on hosts that kept up, columns were rebuilt about when the
simulator said. Every miss that we looked at was waiting for the roll call.

1. **Small packets.** The roll call was a quarter of a node's bytes, but most of its packets, and they left in bursts at
   the rate of the link. With 78 nodes on a host, its interface dropped half of them at above 100,000 a second. Nodes then
   polled again, and sent 400 kB for the roll call where the simulator's sent 80. The simulator has no shared interface,
   and could not show this. Nodes outside the committee now poll in a trickle, and the hosts' queues are longer. After both,
   78 nodes on a host passed at grid 256.
2. **Stalls.** A node that was not listening for 100 ms must not trust what it heard, so it looked again from the start.
   Hosts that were 85% busy stalled for up to 319 ms. A stall now spoils only the answers around it, but it still costs
   time. That is the 51% between real and simulated at grid 256: all twelve members that took over 1.3 s were on hosts that
   had kept a datagram waiting for 92 ms or more, which only 11 of the 64 had.
3. **One host with stuck links.** For two runs, a part of the traffic to one host was held up, and 47,000 of those
   datagrams arrived during a third. Every miss in both runs was on that host, whose nodes could not tell silence from a
   cut link and rightly refused. We had not removed it, so both runs failed. Without its nodes, the p99 was 2,142 ms at
   grid 64 (simulated: 2,094) and 2,563 at grid 128 (2,386). Later clusters were checked for this before they were used.

## Limits from outside

With `--no-shaping` and the network imposing every rate, the builder's included, as well as delay and loss, the p99 was
1,450 ms against 1,458 with the lab's shaping ([devnet.md](devnet.md)). That builder had 4 Mbit/s; 500 needs the full size.

## Real faults

313 nodes (grid 16, half of them in the committee) ran nine slots on 47 hosts, with five reads a second and a client that put
a payload every two seconds. Meanwhile:

- two hosts lost power 0.6 and 1.6 s into a slot, which is just before and just after its votes, and were started again;
- one was frozen for 7 s, two were partitioned for 8 s, and one disk was held to 20 operations a second;
- one had its clock stepped back by 20 s and then lost power, and one came back with its disks emptied.

No verdict changed in 2,789 cases, and none was false. All 501 reads succeeded, and all 50 puts were confirmed and read back.
With those hosts declared as removed for those times, every check passed, with a p99 of 1,111 ms.
