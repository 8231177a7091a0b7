# The last half second of a stream

**Problem.** Against `ruthless` the committee's p99 was [about 3,270 ms](streams-at-their-limit.md), where the target is 2,900. At 150 Mbit/s down it missed.

Figures are **simulated** at full scale unless labelled: one slot and one run each, the measured world, 25/250 Mbit/s, 60% colluding and 5% down. Runs were cut
near the deadline, so they have no audit. Times are the honest members' p50 and p99 in ms. Byte counts come from temporary traces of 20 to 60 uplinks.
`ruthless` grew stronger meanwhile. The *new* one herds half of its pieces in step, bribes eight times, drains and holds back pongs.

## Where the time went

With the log of pieces already in, against the old `ruthless` on seed 1:

| | Measured | Floor |
|---|---|---|
| A member has as many pieces as make the blob | about 2,750 ms | 2,400 |
| Those rebuild 64 lanes | 3,029 ms, with 34,900 pieces and 900 copies | 32,256 pieces |
| Streams on an uplink by 2.6 s: colluders', and the honest members' | 2,730 and 1,440 kB | 1.79 to 1 |
| Relaying to mates that collude or are down | 870 kB | 0 |
| A member's requests | 34,700 | |

So fair queueing was already within 6% of giving the honest their share. The time was lost in pieces that were of no use, and in relaying.

## What each change gained

The machine was too busy to run each by itself. Changes in one row were not measured apart.

| Change | Against | Before | After |
|---|---|---|---|
| Pieces go to disk as they come | old `ruthless`; from the last lane's pieces to the durable verdict | at least 200 (derived) | 24; 51 |
| All lanes sweep the strands together, and a bribe earns two pieces in place of four | old `ruthless`, seed 1 | 3,055; 3,218 | 2,760; 2,942 |
| Of that, the price alone | kB relayed to colluders, on other seeds | 870 | 540 and 570, or 100 ms (derived) |
| Longer requests, rests in a dry lane, longer pauses and a price for each request | old `ruthless`, seeds 1 and 4703; requests | 31,400 | 24,400, with 2,775; 2,950 |
| A narrow link begins at once, with most of the row above | old `ruthless` at 150 down, seed 2 | 15 of 131 on time | **131 of 131**: 3,241; 3,476 |
| The two rows above, the price, and the relays' random wait | new `ruthless`, seed 9301 | 3,012; 3,266, and 1 of 144 misses | 2,883; **3,090**, and none does |
| A member with no hope of a count keeps 65% of its fastest arrivals | `hostile-silent` on 393 hosts of 22,000 to 57,000 packets a second, seed 3 | 89%, on another seed | 127 of 140 |
| It keeps 92% of them, up to 70% of its link. The roll call had also begun to poll less. | the same | 127 of 140 | 132 of 140 |
| Up to 90% of its link | the same | 132 of 140 | 132 of 140 |
| The same change | `late-deadline` (**scaled down**, a quarter of the blob). `ruthless` changed between the runs. | 7,199; 7,493 | 6,966; 7,219 |

Not measured: weak lanes take rare strands first, and a narrow link serves the lane that would take longest. The rate may also grow while the link is over 94% full, since it idled
for 7% at 100 down. That case was not run again, and the scaled-down `late-deadline` gained nothing.

**The log.** Lanes end together because every lane's custodians give a member the same share. Keeping some ahead (`STAGGER`) could not change that, and is gone.
Weights at the custodians could, but a lane that is done leaves its share to hoarders, which we reckoned would lose over half of the gain. So the pieces are
written instead, and the log is the blob until it is tidied after the deadline. That doubles a member's writes in a slot under attack. Until then, or after a crash until its first reading, the file has no parity.

**The sweep.** Herded strands reach only some lanes, so a spare lane's piece of one makes up for nothing. Lanes drew strands at random, and the spare ones spent much of their share on those.

**The price.** Honest custodians then had their columns at 2,082 ms in the median and all by 2,733, and 99.6% had their samples on time (150 down, seed 2).
Eight bribes buy back the 800 kB, but bring the band most of its pieces.

**The early start** costs a healthy slot the stream until its count passes: about 9 MB for each member at 150 down (derived). It was not run.

## Costs elsewhere

**The fewer requests at first ruined `late-deadline`:** 0 of 143, from 130 of 150. Members had been asking for more than the link carried, so its queue dropped about a tenth of the
colluders' chatter too (**scaled down**; inferred from the bytes of each kind). Charging each request ended that. Keeping 90% of the link has brought it back.

`bft` had 250 of 250 by 1,470 ms. `calm` on those 393 hosts had all 10,000 `counted`, the members at 1,221; 2,351. `rough` was not run at full scale.

## What is still missed

| Case | Result | What bounds it |
|---|---|---|
| New `ruthless` by 2,900 | 3,090 | By 2.8 s an uplink has sent 810 kB of relaying and 360 of repair to colluders, and about 300 of distributing after the lanes are complete. With half of the pieces herded almost no strand is in 64 lanes, so mending waits for the end, and a member takes 6% more pieces than it needs. |
| `hostile-silent` at 100 down | 0 of 162; they have the pieces at about 3,900 | The member takes 39.1 MB, and the first 0.8 s can fill only a third of the link. A link that was full from then on would end at 3,660 (derived). Liars and deniers only add to that, and were not run. |
| 15 MiB at 50 down | not run | Against `ruthless` a member is sent about 10 MB that are not streamed pieces, 8 of them by colluders. With 17 MB of pieces that is more than the 21 that the link carries in time (derived, from a full blob's run). |
| New `ruthless` at 150 down | 124 of 127 on seed 4708, p50 3,220 | The link, and then the rush of samples. No link between that and 250 was run to its end, so the sizing stays as it was. |
| `late-deadline`, new `ruthless` | 123 of 143 on seed 69, p50 8,462 | The link is full throughout, and members take under 1% more pieces than they need (**scaled down**). Colluders' denials, decoys and requests take most of the rest. |
| Slow shared hosts | 8 of 140 miss | The slowest take 22,000 packets a second for 25 nodes, and the member needs 33,000 pieces. |

From about 3.05 s the rush of samples leaves the streams under a tenth of each uplink. A member that lacked 4% of its pieces at 3.2 s needed another 700 ms for them.

Against `hostile-silent` members have the blob about 200 ms before their samples (**scaled down**). Taking the samples from it would gain that, and nothing against `ruthless`.

## Three small faults

Each was a lead from reading, and has a story in `crates/protocol/tests/stories/streaming/member.rs`.

| Fault | Fix |
|---|---|
| Pongs that were held back made a far member take its host to be crowded for good. An independent check then had 2 of 144 miss by it. | No queue is held against the rate until an honest pong can be back. |
| A few colluders could bunch their reports of a poor supply. | Each landmark counts once, in the order of the pings. |
| A duplicated `Streamed` spent its sender's credit twice. | A copy is compared, not checked, and costs no credit. |

A short answer now also shrinks a custodian's window, so one prompt piece no longer keeps all its leases. That has no test of its own.

## All together, on fresh seeds

*Simulated* at full scale at aa62077a, on default settings and the measured world. Each is one whole slot with every check, unless it says otherwise.

| Scenario | Seed | Committee p99, ms | All honest nodes' samples: p99, ms; nodes without |
|---|---|---|---|
| `hostile-ruthless` | 9501 | 3,118 | 3,843; 12 of 3,500 |
| `hostile-ruthless` | 9502 | **3,140** | 3,824; 2 |
| The earlier `ruthless` with the whole attack by hellos, cut at 4.1 s | 9516 | 3,100 | 3,653; 3 |
| `calm` | 9504 | 1,057 | 1,332; none |

Every honest member was on time. The samples are later than the 3,640 ms of [an earlier build](fewer-datagrams.md), and the cause was not traced.
