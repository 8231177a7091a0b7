# A third of liars on shared hosts

**Problem.** On [the model of the real hosts](streams-on-many-machines.md#does-the-simulator-predict-it), 69% of the members are on time in `power-cuts`, before any cut.
Its 30% of liars do more harm there than 60% who keep silent. The goal is 99%, and **it is still missed.**

Figures are **simulated** at full scale unless labelled: one slot of seed 7101, cut at 4.1 s, on the measured world and 393 interfaces of 22,000 to 57,000 packets a second.
Each trial ran once, on cdf84e4e.

## The census

| Millions of datagrams | `power-cuts` | Its floor (derived) | `calm`, cut at 2.4 s |
|---|---|---|---|
| Streamed pieces | 15.8 | 12.9 | 0 |
| Their requests; bitmaps; notices and pongs | 7.4; 4.8; 2.1 | | 0.2; 0; 0.2 |
| Pieces to relays; to mates; as repair | 2.8; 8.5; 1.4 | 5.2 | 0.5; 6.1; 0 |
| Pages | 1.4 | 0.5 | 1.1 |
| Asks and cells | 7.1 | 1.5 | 2.2 |
| Vouches, polls and yeses | 2.3 | | 3.5 |
| **All** | **54.0** | | **13.8** |

**The cause is the volume.** Liars' members stream like honest ones, so all 400 do, where 140 do against silence. Twice as many uplinks serve them as in `hostile-liar`, so the uplinks hold
them back less. A host is sent 137,000 packets, nearly all between 0.4 and 3.5 s. That takes about 40,000 a second, and a quarter of the hosts have less (derived).

From 0.25 to 1 s the members try all their custodians, and 7.2 million requests, bitmaps and notices bring 3.0 million pieces. Columns then come at 1,656 ms in the median, and at 2,971 at p99.

## What was tried

| Trial | Members on time, of 276 | Honest nodes without their samples, of 7,000 | Million datagrams |
|---|---|---|---|
| No change | 190 | 452 | 54.0 |
| A member gives up on its count below a supply of 0.78, in place of 0.6 | 190 | 452 | 54.0 |
| Relays wait two to three times as long for earlier rounds | 198 | 414 | 52.9 |
| That, and a crowded member makes requests four times as large, with a rest in each lane | 194 | 826 | 56.0 |
| Those, and 40% of an uplink for samples of rank 0, in place of 12% | 192 | 830 | 56.0 |
| Alone: time in the member's own queue, beyond 100 ms, does not age its requests | 197 | 385 | 52.8 |

None of these was kept.

**The first was a wrong guess.** We took the supply to be 0.7, which passes no count and yet would leave a crowded member waiting for one. It reads 0.52 at 0.7 s, and every member has given up by then.
In `calm` it reads 0.97, and 0.93 at the first percentile. The gap from 0.6 to about 0.8 is still there for fewer liars, which was not run.

**Longer waits** save 0.7 million relayed pieces and delay the columns by 40 ms. Eight members in one run did not justify a longer wait that colluders can bring about.

**Larger requests** raised an honest member's pieces from 39,600 to 46,400, where 32,256 make the blob.

**Allowing for the queue** lowered them to 37,100. A shared interface holds pieces for longer than a lease, and the member then asks others for them. This is the trial to take further.
It ran on no second seed, and not against `ruthless`. It subtracts `Pings::queue`, less 100 ms and up to 400, from a request's age in `Source::review`.

## What bounds the rest

All of this is derived, and none of it was run.

**99% on these hosts.** The host at the first percentile takes in about 77,000 packets in time. The floors above are 51,000 for each host, with no request, no loss and no liar.
So members have to be kept off the slowest hosts, or be nearly alone there.

**Every node's samples by 3.3 s, or even by the deadline.** 28 custodians of a band owe a node its sample, which leaves 0.3% of the nodes without an honest one. That matches the 2 to 12 of 3,500 that miss against `ruthless`.
[Ranks](fewer-datagrams.md) had made up for it. But a mate counts as working from seven pieces on, and `ruthless` now bribes with eight. This is the likely cause of the step from 3,640 to 3,840 ms.

Without ranks, each further custodian that owes costs every uplink 77 cells for colluders, or about 25 ms. All 3,500 nodes need 35 or more, which is 0.9 s. To end by the deadline, that must begin at 2.9 s, while members still stream.
To end by 3.3 s it must begin at 2.3 s, and the members would miss. So samples come sooner only as the streams end sooner.

**`calm`, `crowded-liar` and three bugs.** Nothing new was tried. The bounds of [`calm` and `crowded-liar`](fewer-datagrams.md#what-bounds-the-rest) stand, as do those of
[admitted-8](bugs/admitted-8.md) and [storm-2](bugs/storm-2.md). [verdict-21](bugs/verdict-21.md) was fixed later.
