# The last run on many machines

## The questions, written before the run

**After the repairs that [the first run](streams-on-many-machines.md) led to, do 10,000 real processes, with 400 members streaming, keep the simulator's times, and where do they not?**
The repairs have only been simulated, in a model that was too kind to a calm slot. One machine of 32 cores carries 640 processes and four seats, so it cannot answer.

**Where the hosts are the limit, what is the largest size that they carry?** Each hostile scenario therefore also runs at grid 256, which is 5,000 nodes and 8 MiB, and `ruthless` at grid 128 too.

We keep the first run's hosts, about 400 of five cores. Fewer cannot do: each already has a member, and an interface that was full. More and smaller ones would add
interfaces but no processors, and those were 86% busy in a calm slot. The same hosts also show what the repairs gained. We expect `ruthless` to miss at full size again.

Two things differ in the set-up. The survey now measures how many packets each host takes in while all send to all, deals out the nodes by that too, and leaves out
a host that has under 60% of the median. And the lab runs at a niceness of 10, so that members, which lower theirs by 10, do not come before the system's own work.

Thirteen hosts rehearse the whole sequence first, to answer whether the new survey works through such tunnels, which network namespaces cannot show.

## The runs

*Real*, at 58c59b4d, on default settings, with fresh seeds (9811 to 9823), the measured world and an MTU of 1,500. Each ran once, and these are all the runs. `power-cuts` had four slots, and the others two.
The survey left out 54 of 406 hosts, 49 of them for a slow interface, so 352 had 28 nodes each on average. Traffic went through tunnels that use the hosts' own cores, and
processors differ by up to a factor of two. It cost 556 core-hours. The rehearsal, at grid 16, passed and cost 3.

| Full size | Members on time | In the first run | Their p99, ms | Their median | The median host at 1.5 s: packets a second in, out | Its round trips at 1.5 and 2.5 s, ms (idle: 2) |
|---|---|---|---|---|---|---|
| `calm` | **99.8%** | 87% | 2,656 | 1,694; 1,816 | 27,000, 28,000 | 86, 2 |
| `hostile-silent` | **99.2%:** 135 of 135, and 140 of 142 | 90% | 3,451 | 2,894; 2,938 | 16,000, 24,000 | 24, 62 |
| `flooded-builder` | **none** | 28% | | | 38,000, 40,000 | 127, 116 |
| `power-cuts` | **4%** | 37% | | | 44,000, 44,000 | 297, 454 |
| `bft` | **none** | none | | | 43,000, 44,000 | 310, 404 |
| `hostile-ruthless` | **none** | none | | | 37,000, 59,000 | 344, 640 |
| `victims` | nobody fooled | the same | | | 46,000, 51,000 | 320, 237 |

| Scaled down to 5,000 nodes and 8 MiB | Members on time | Their p99, ms | Packets in, out | Round trips, ms |
|---|---|---|---|---|
| `hostile-silent` | 100% | 2,757 | 6,000, 6,000 | 3, 3 |
| `flooded-builder` | 100% | 2,930 | 11,000, 15,000 | 10, 6 |
| `power-cuts` | 100% | 2,634 | 13,000, 26,000 | 44, 2 |
| `bft` | 100% | 2,216 | 21,000, 30,000 | 48, 26 |
| `hostile-ruthless` | **96.7%** (93% in the first run) | | 16,000, 20,000 | 29, 25 |
| `hostile-ruthless`, with 2,500 nodes and 2 MiB | 100% | 1,893 | 5,000, 7,000 | 2, 2 |

No "available" was false, no verdict changed or came late, no byte was wrong, and every blob that had to be was rebuilt. All 304 confirmed puts were read back from both gateways. The other 208 were in the
five runs in which the committee missed or the builder withheld: two got a 503, and the rest had no answer when the run ended. The floods were sent from the builder's own host.

In `power-cuts`, 21 hosts lost power, of which 17 had nodes. That was between 1.6 and 2.7 s into slot 1 at full size, and at 3.7 to 4.4 s, **after the peak,** in the smaller run. They were
started again within 2 s, half with empty disks. Eight more were cut off for about 25 s. The 4% is not the cuts' doing: slot 0 missed alike.

**Custody was late where the hosts were fullest, and more than in the first run.** At the audit after 12 s, 659 of 6,201 custodians did not serve all their lines in `bft`, 878 of 3,501 against `ruthless`, and 2 of 13,348 in `power-cuts`.
The first run had 2%. We did not find out whether the lines were missing or only the audit's answers. Every smaller run passed its audit.

## What it shows

**The target is missed.** It asks for 99% in every honest slot, within 15% of the simulator's time. Only `calm` had 99% in each slot, and its p99 was two and a half times the simulator's.
`hostile-silent` passed the lab's check, which allows two misses of 142, but was about a third slower than simulated.

**The two repairs that were ours worked.** In `calm` 797 of 800 members passed by count, and so did all other nodes, of which nine in ten had ended `unproven`. In `hostile-silent` the misses fell from a tenth to two.

**The hosts are the limit in the rest.** Their interfaces carried about 90,000 packets a second, in and out together, behind queues of 120 to 640 ms. With a quarter of the data the
queues were under 50 ms, and four of five scenarios passed. That does not show that the full size would pass on better hosts; only the simulator says so.

**Two scenarios got worse, and the new survey may be why.** Leaving out an eighth of the hosts put 12% more nodes on each of the others, and two members on about 50 of them, in scenarios that were already
at the interfaces' limit. The survey's burst also overloaded them: the median host took in 20,000 packets a second there, and 44,000 in the runs. So it ranked hosts by how they collapse, and may have left out good ones. One run cannot tell that
apart from the protocol's changes, or from other tenants. For the same reason the gains in `calm` and `hostile-silent` are not the repairs' alone.

**The model of these hosts was wrong about `bft`,** where it had 96% on time, and about `power-cuts`, where it had 68%. It does not charge an interface for what it sends, and in these slots a host sends more than it takes in.
