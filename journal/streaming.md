# Members stream the blob while it is seeded

With 35% honest no count passes, and only a member that has the whole blob may say "available" without trusting silence. Custodians have
their columns at about 2.2 s, and a download from then ended at 4.8 to 5.1 s even on a gigabit link. A member gives up at 3.55 s. So it
takes the *pieces* of half of the lanes from their custodians as those get them. [The specification](../spec/streaming.md) has the rules.
This entry is of the first design. [A later one](streams-at-their-limit.md) has bitmaps in place of guesses, and newer figures.

Figures are **simulated** at full scale unless labelled: one slot and one seed each, the measured world, links of 25/250 Mbit/s, silence
ignored, 60% colluding and 5% down. Runs were cut at about 4 s, so they have no audit. A time is the honest members' p99 in ms to a durable
verdict, and a fraction is how many were on time. None is real.

## The floors (derived)

| Limit | Figure |
|---|---|
| The 512th honest strand reaches a lane | 2.15 s, and a member a round trip later |
| 32,768 pieces of 1,140 B on the downlink | 1.2 s at 250 Mbit/s, and 6 s at 50 |
| Each honest uplink, if all 380 members ask and the load is even | 4.0 MB, or 1.3 s |
| The same in the weakest of 64 lanes chosen from 76, which has 22 honest custodians | 5.9 MB, or 1.9 s |
| Relaying, and all the samples that colluders can claim | 2.1 and 1.9 MB more, of the 9.5 that leave between 0.5 and 3.55 s |
| Rebuilding the last lanes, and two syncs | about 0.12 s (simulated) |

So under attack the honest uplinks are full for the whole slot, and the best possible verdict is then at about 2.7 s. The slowest member is within 150 ms of giving up.

## Where it stands

The runs were made while the code was changing, so each names the commit that it is nearest to.

| Scenario | Seed | Commit | Members | Others with their samples |
|---|---|---|---|---|
| `hostile-ruthless` | 7101 | 3e10df88 | 149/149, 3,403 | 99.8% |
| `hostile-silent` | 7103 | 3e10df88 | 137/137, 2,618 | all |
| `ruthless`, one piece of each request at the last moment | 902 | a2ecf2fe | 127/127, 3,193 | 99.9% |
| `deny`, healthy until the count is due, then stalling and hoarding | 903 | a2ecf2fe | 128/128, 3,351 | 99.8% |
| `deny`, with `rough`'s loss, jitter, clocks and views, a queue of 15 ms and 38 B of framing | 913 | a2ecf2fe | 139/139, 3,500 | **95.5%** |
| `deny`, with strands shown only to members | 7102 | 3e10df88 | **142/144** | 99.8% |
| `ruthless`, and 6.9 Gbit/s of junk at the honest members | 914 | after 8c46c574 | **92/132** | cut too soon |
| `crowded-calm` | 51 | a2ecf2fe | 400/400, 1,792, `counted` | all |

Not run at full scale: links of 100 and 150 Mbit/s, networks under 10,000 validators, junk without an attack, and `victims` to its end. Nothing ran on real processes with the full grid.

## Whole runs on fresh seeds

These are of 06546123, with `larkspur sim SCENARIO --slots 1 --seed SEED` on the measured world, and none was repeated. Every check passed, the audit too.
Those that are marked were cut 4.1 s into their last slot, and fail only `retrievable` and `audit`, which need the rest of the run.

| Scenario | Seed | Members | Honest nodes with their samples |
|---|---|---|---|
| `calm` | 8104 | 400/400, 1,437, `counted` | all |
| `hostile-silent` | 8106 | 130/130, 2,660 | all |
| `hostile-slow` | 8107 | 138/138, 3,075 | all |
| `hostile-ruthless` | 8101 | 139/139, 3,262 | 99.8% |
| `deny-most` | 8102 | 145/145, 3,272 | 99.9% |
| `hostile-liar` | 8105 | 154/154, 3,306 | 99.8% |
| `hostile-worst` | 8103 | **147/148**, 3,511 | 99.7% |
| `hostile-ruthless`, cut | 8112 | 118/118, 3,336 | 99.8% |
| `hostile-flood`, cut | 8108 | 153/153, 3,527 | 99.7% |
| `slow-disks`, two slots, cut | 8109 | all 400 have a verdict on time in both | all |

`worst` and `flood` were slower than `ruthless`, on other seeds and so with more honest members. So `ruthless` has not been shown to be the strongest mix, and [decoys](bugs/verdict-22.md) are stronger.
Two of these runs are within 40 ms of giving up, so some seeds will miss.

## What each change gained

A prototype came first. It gave up at 3,900 ms, served no other node's samples, and was paced by its configured rate.

| Change in the prototype | Gain |
|---|---|
| Starting at 0.5 s, and not at 2 s | 1.5 s at 100 Mbit/s |
| Sending only the siblings that the member lacks | 0.35 s for the strand's proof, and 0.16 s for known siblings, at 100 Mbit/s |
| Bitmaps, for a lane's last pieces | 61/147 to 141/147 at 100 Mbit/s |
| A relay's first pieces go to all its mates | 0/142 to 142/142 against colluders who get into relays' fronts and then hoard |
| Credit only for listed pieces, once each | 0/131 to 131/131 against copies of one valid piece |

The finished streams keep the 450 ms for a sync, and serve the other nodes' samples. These steps were not measured apart where a row has several.

| Change | Against | Before | After |
|---|---|---|---|
| Mending weak lanes from spare ones; short leases, for prompt custodians only; a rate that regrows quickly | Colluders who spread properly, stall and hoard from 1.2 s | 30/128 | 128/128, 3,351 |
| No start on a crowded host | `crowded-calm`, by 2.6 s | 333/400 members, 2/9,600 others | all; 1,792 |
| Backing off gently on a full link | `ruthless` at 50 Mbit/s, pieces by 3.5 s | 8,464 | 9,220 |
| Doubting strands that custodians lack | Strands shown only to members (**scaled down**, grid 64; two seeds) | 3,064 and 2,517 | 2,309 and 2,023 |
| Asking for what may come twice only while the link has room | `ruthless`; pieces that came twice by 2.75 s | 145/149; 13,200 | 147/149; 8,700 |
| The rush of samples begins 130 ms later | `ruthless`; the others' p99 to their samples | 147/149; 3,709 | 149/149, 3,403; 3,819 |
| A bitmap is asked for after an empty answer | Strands shown only to members | 140/144 | 142/144 |

**Mending removes the tail.** Without it a member had 99% of its pieces at 3.0 s, and spent 200 to 1,000 ms on the rest: the last pieces of
its weakest lane, whose few honest custodians also serve every hoarder. The pieces are a product code, so once a strand has pieces in 64
lanes the member computes the others, and each lane that this finishes completes more strands. The lanes then end together, within about
100 ms. That costs up to 0.2 s of CPU on the workers (derived), and the lanes reach the disk later than if they were finished in turn.

**The start is by the clock.** Colluders see the polls, and can say "yes" until just before a count would pass, so no sign of health can be
believed. A healthy count passes at 1.25 s in the median, so a member starts at 1.3 s at the latest, and in `calm` the median member streams
nothing and one in ten up to 9 MB. The prototype started every member at once: 25 MB each.

**The rate goes by signs that colluders cannot give.** Loss and slow answers are theirs to choose. Arrivals that are as even as only a
bottleneck makes them are not, and nor is the least delay among the pongs of 128 custodians. They can hide a queue, by answering late before
the slot, and then only the first sign is left. That one does not see a shared host.

**Samples go just in time.** Serving other nodes first from a fixed time cost members their last pieces, and still left 0.8% of the others
without their samples. They now have 12% of the uplink, which keeps their rounds of asking going, and 85% once their queue would otherwise
miss the deadline. That leaves 0.2%, which is about those who have no honest custodian among the 28 that owe them a sample.

## Narrow links

The prototype held 11.5 MiB at 50 Mbit/s, by 3,719 ms and with its numbers set for that link. The finished streams do not: against `ruthless`
0/135 held 11 MiB, and the median member had about 8.5 MiB by 3.4 s. A member's own columns, the attack's chatter and pieces that come twice take
nearly half of such a link. 7 MiB passes (135/135, 3,384), so that is the builder's fallback. The sizes between 50 and 250 are derived.

## What failed

- **Long lists.** A request listed strands until it was likely to be filled, and all were leased. Colluders made every strand look unlikely,
  and then sat on most of a lane. Lists are now at most twice the count, and three.
- **Trying every custodian at once.** Half of the first pieces came twice, and on a narrow link they were a third of all.
- **Backing off by 2% in every tick** while pongs were delayed. Answers lag the requests, so the rate swung between half and twice the link's.
- **Believing the first reading of the supply.** One member in ten started in a healthy slot.
- **Counting only the strands that its own lane needs.** Colluding distributors could fill that with strands that nobody else had.
- **Relaying that gives way to streams** while a lane is ahead of its schedule. It gained the prototype nothing at 250 Mbit/s, and was dropped.

## What a small grid hides

`--grid` scales the blob by the square and the links by far less, so at grid 64 a member has 27 times the slack. Such runs show that streams
work and are safe, and cannot show that they are slow.
