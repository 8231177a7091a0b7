# Polling ahead, the strict count, and tuning that follows `colluders_max`

**Decision.** A count's polls leave before the data is out, in one batch whose size follows the supply. Where silence is ignored the count is the
strict one, which closes [admitted-1](bugs/admitted-1.md) there. Rounds, slack and polls follow `colluders_max`.

Figures are **simulated** at full scale on the measured world, one slot and one seed each, unless labelled. Most runs were cut after the verdicts, and so have no audit.
Times are p99s in ms. None is real.

## Where it stands

| Case | Before | After | Target | |
|---|---|---|---|---|
| `bft`: members | 91% by 3,000 | 1,474 | 1,700 | met |
| `bft`: every node | 3% by 3,000 | 2,157 | 2,200 | met |
| `calm`: members | 1,436 | 1,100 and 1,103 | 950 | **missed** |
| `calm`: every node | 1,559 | 1,354 and 1,363 | 1,200 | **missed** |
| `calm`: million datagrams | 17.3 | 18.1 | 13 | **missed** |
| `calm`: the most that any node takes in, MB | 14.9 | 2.1 | no streams | met |
| `crowded-calm`: members, all on time | 1,792 | 2,388 | passes | met, and **slower** |
| An absent builder: million datagrams | 2.0 | not run again | 5 | met, since silence is off |
| `hostile-worst --silence trust --down-mbit 50` | 3,414, on other seeds | 2,790 | 2,750 | **missed** |
| All honest nodes' samples in `hostile-*` | about 3,850 | unchanged | 3,300 | **missed** |

These runs precede the move of the streams' latest start from 1.3 to 1.05 s, and the decoys in `ruthless`. An independent check saw those make a slot look healthy,
so that a member sends 7,000 to 11,000 polls in vain, where it had sent 2,900.

## A healthy slot

Members had their samples at 1,005 ms, and waited 430 ms more for polls, which went at 1,300 a second until yeses came. A custodian keeps a poll, so all can
go first. `Count::polls_needed` says how many that is: 4,480 of a member and 85 of another node.

| Change | Stage | Before | After |
|---|---|---|---|
| Polls ahead, with the strict count | members' counts | 1,430 | 1,088 |
| The same | the others' counts | 1,553 | 1,284 |
| Members ask four custodians for a sample, and not three | members' samples | 1,005 | 993 |
| A prompt retry asks six custodians, and not two, for 0.4 million datagrams | all nodes' samples | 1,424 | 1,343 |

The changes were run together, and each row is the stage that only that change touches.

**What bounds the time** (derived). The floor of 750 ms counts only the blob's bytes. With headers and parity a strand is 73.5 kB, so the 512th leaves at about 620 ms.
Three hops and two fan-outs bring the columns at 850 ms in the median and 915 at p99. A count needs about 95% of its batch, so it waits for far custodians, their sync and one more hop.
Even members' samples, which take the nearest of four, come after 950 ms. The other nodes' count is one hop later again, and a lost sample costs a round trip.
What is left is to give the last strands to distributors near the builder, which [gains about 60 ms and lets colluders take 160](seeding.md).

**What bounds the datagrams** (derived). With no surplus at all there are 5.2 million pieces, 0.55 of pages, 1.5 for samples, 1.9 for rows, 1.1 for the others' counts and 3.2 for the members'.
That is 13.5 million. The margin would save 1.3 of them, and we took the bound instead. Yeses that come unasked, by a public lot, would save 2.7 million of today's. The strict count would allow that, since its order need not be secret. It was not built.

## A third may collude

| Change, added in turn | Members | Other nodes |
|---|---|---|
| None | median 2,764, and 21 of 232 without a verdict at 3 s | 45% have samples at 3 s |
| Slack and 8 rounds for 61% honest | columns at 1,186 in all nodes' median, from 1,255 | |
| Streams go last on the uplink until honest members would begin | | all have samples, at 1,966 |
| Polls ahead | median 1,586, but 45 never count | none counts |
| No member streams early, and members poll everybody | **1,474** | **2,157** |

The three middle rows are stages of one run. Colluding members' streams had taken 4.8 MB of each honest uplink, and left samples 12% of it. And relays that skip members made their supply look poor.
Those members began to stream on 50 Mbit/s, and lost the yeses that would have passed them.

A committee of 100 seats is too small for the others to count while a third are quiet (scaled down, grid 128, before and after). Under 100 they count custodians, and pass. With 400 they need about 320 polls (derived).

## Crowded hosts

In `crowded-calm` a node's share of its interface is 1,046 packets a second, and pieces alone nearly fill it. Once a queue delays a relay's copies, the distributor's next round duplicates them, and the queue grows.

| Form | Members on time | Others | Pieces and polls that another node sends |
|---|---|---|---|
| Everybody polls ahead, and goes on after a fixed pause | 320 of 400 by 3.2 s | 2% | 1,065 and 358 |
| Polls wait for the data on a host with a queue, and outside the committee; more go once yeses ebb | 330 by 3.2 s | 47% | 793 and 401 |
| **And** the ebb grows with the delay, retries stay narrow, pings see a queue of over 640 ms, and streams wait until 2.9 s | all, 2,388 | all, 2,506 | 768 and 116 |

So the strict count costs such hosts 600 ms of their margin. A host with seven members takes in 31,000 yeses, which is 0.7 s (derived). Polls that have no answer are repeated twice, so that a short outage cannot take a whole batch.

**What failed** (scaled down, grid 64, where the other nodes count custodians):

| Trial | Result |
|---|---|
| Batches for those nodes too, and no polls while the supply is poor | Over half of them missed their samples in `crowded-liar`. Members took 1,601 ms in `crowded-calm`, for 1,152. |
| Their old even pace | Up to 3% missed their samples. |
| **That, but no polls from when the data is out until the samples are in** | Samples come 350 ms sooner than before any of this. 1 to 6% now end without a count, where none did. |
| The same, and then two thirds faster | 18 to 32% end without a count. |

The strict count also takes `deny-some` from 1,470 to 1,593 ms on that grid.

## Where silence is trusted

A relay served its back mates after 2.5 MB of owed cells. Those colluders then said "not yet" truthfully for a second longer. It now serves them first, which is the only change of order in that mode.
Honest nodes have their columns at 1.63 s, and relay 4.1 MB because of herding. The last colluders' columns, one window of 400 ms and a hop make the rest. The mixes were not searched again. One without herding has its columns at 2.2 s, and so cannot pass before about 2.75 s (derived).

## Seeding under attack

1,463 strands of 73.5 kB take 1,720 ms, and the floor of 1,534 leaves out headers and parity. The number of strands that is needed varies by 3.6%, or 62 ms, from slot to slot.
Two parity seeds in place of three would gain 0.9% at 1% loss, and lose at 1.5%. So nothing was changed (all derived).

## Samples under attack

Colluders can claim a cell from each of the 28 custodians that owe them one, in every band. That is 1.9 MB, or 0.6 s, of each honest uplink, and an honest request looks like theirs. To have it
sent by 3.15 s would delay members' streams by as much, and votes come first. With fewer than 28, more than 0.3% of the nodes would have no honest server (derived).

A custodian could serve first those askers for whom it is the first among the mates that it has seen relaying. That is 370 cells and not 2,300, until colluders relay too. It was not built.
