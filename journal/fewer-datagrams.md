# Fewer datagrams: vouchers, ranks and secret waits

**Decision.** Yeses come unasked from a public draw of *vouchers*, and nobody polls for a count that cannot pass. A custodian serves first the askers
for whom it is the first that works. A relay's wait for earlier rounds is secret. **The targets for `calm` are still missed, and `crowded-liar` cannot pass as it is written.**

Figures are **simulated** at full scale on the built-in world, one slot of the scenario's own seed, unless labelled. Runs were cut after the verdicts, and have no audit.
Times are p99s in ms. `hosts` means 393 interfaces of 22,000 to 57,000 packets a second with the members spread evenly, on the measured world, which is what real hosts carried.

## The census

Millions of datagrams at 6d8dad2f. The hostile runs end at 4.1 s. `hostile-silent` was not counted.

| | `calm` | Its floor (derived) | Liars, 233 even racks of 45,000 | `ruthless`: from the honest | from colluders |
|---|---|---|---|---|---|
| Seeds, pieces and repair | 6.9 | 5.2 | 14.1 | 7.0 | 6.6 |
| Pages | 1.0 | 0.5 | 1.5 | 1.0 | 0 |
| Asks and cells | 2.1 | 1.5 | 8.2 | 13.1 | 26.9 |
| Polls and yeses | 5.5 | 2.1 | 6.9 | 3.0 | 2.1 |
| Streamed pieces | 0.7 | 0 | 3.0 | 16.7 | 0 |
| The streams' other messages | 0.7 | 0 | 9.9 | 11.2 | 16.0 |
| Rows; false noes and fetches | 2.1 | 1.9 | | | 14.7 |
| **All** | **19.0** | **11.2** | **43.6** | **52.0** | **66.3** |

## What each change gains

| Change | Scenario | Before | After |
|---|---|---|---|
| Vouchers: 35 of each band, and 80 members | `calm`: datagrams; members | 19.0; 1,106 | 16.2; 1,075 |
| | `crowded-calm`: members | 2,348 (measured world) | 1,781 |
| | `ruthless`: polls and yeses | 5.0 | 2.1 |
| A relay stops at 12 pieces to spare | `calm`: relayed pieces | 6.26 | 6.02 |
| Streams begin up to 300 ms later, by the share of yeses | `crowded-calm`: streams' datagrams; members | 4.5; 1,781 | 1.4; 1,681 |
| Vouchers: 44 and 100, and no polls for an early reading of the supply | `calm`, then on `hosts`: vouches; polls and yeses | 2.6; 1.1 | 3.2; 0.2 |
| Samples by rank | `ruthless`: all nodes' samples; nodes without | 3,848; 9 | 3,629; 0 |

Some rows come from one run, and each is then a figure that only its change touches. Together, on the measured world and a fresh seed, `calm` takes
**15.6 million** datagrams, with the members at **1,056** and all nodes at 1,332. An absent builder takes 2.0 million.

**A share of 12% for samples of rank 0** was measured only together with changes to the streams. Against liars on 393 interfaces of 40,000, asks and cells fell from 8.7 to 7.3 million by 3.7 s, and 99 of 131
members were on time, where none had been. But 628 honest nodes still lacked samples then, for 42. Against `ruthless` it showed no gain: samples came at 3,651. It may cost the members 50 ms there (derived), and should be timed alone.

Three changes have **no figure of their own**: the secret wait, the wait once mates race, and serving no streams before 2 s where a count is sure.
With them, `bft` on `hosts` had 222 of 232 members on time, where none had been on real hosts. But 47% of all honest nodes missed there. Colluders sent 49 of its 110 million datagrams, and
from 2 s their members drew 21 million pieces.

`calm` on `hosts` passes, with the members at 1,557 and all nodes at 1,775. With interfaces of 14,000 to 36,000, 390 of 400 members were on time. The slowest of those hosts needs 2.4 s for its packets (derived).

## Why a public order is safe

A count needs each prefix of its order to be a fair sample. A ring that is drawn from the slot's randomness is one, on the premise that the bands rest on already. Secrecy served only
the margin for crashes, and the strict count takes all 500 off whoever they are. So a network that trusts silence, which has only that margin, keeps its polls. So does a set with stakes, for which vouchers were not built.

An independent check found no wrong answer within the premises, and one cost outside them. An adversary who could corrupt members *after* the randomness needs 19 to 28 more of them to fool the listeners
of the best arc, and 60 to 67 with a secret order (20 draws, with 240 of 400 colluding).

Colluders who vouch, and who also make the supply look healthy, can put a member's stream off by 180 ms (derived).

## What failed, or was not built

- **Vouchers alone** made `crowded-calm` fail for 7% of the nodes by 3 s. All yeses now reach a host at once, and members began to stream before their pings showed the queue.
- **Adding 0.15 to early readings of the supply** halved the needless polls and cost 12 ms. More vouchers replaced it, since real hosts had a slow tenth.
- **A signed proof of the members' counts** would save the others' 0.9 million vouches. It costs a further hop and about 60 signature checks at each node (derived).
- **A member's samples from the blob that it holds** would save it 500 of the 35,000 datagrams that it takes in (derived).

## What bounds the rest

All of this is derived.

**`calm`, 13 million.** The floor is 11.2 with no loss, no surplus and nobody down. Pieces in flight when a band completes are 0.9 more, and holding them back delays the columns. Spare vouchers are 1.1,
distributors' rounds and spare pages 0.9, and the requests that cut the samples' tail 0.6. Each buys time.

**`calm`, 950 ms.** Columns are synced at 930 ms at p99, and a count is one hop later. Another node that loses a sample needs a further round trip, so those end at 1,350.

**What colluders draw.** They get 2,700 cells from each honest node. A custodian could refuse askers of a high rank. But colluders who relay well and serve all but a few victims
would then deny those victims their samples, which they cannot do now. So rank only orders.

**Samples by 3.3 s.** With 2% of the answers lost, 99% of the nodes need ranks 0 to 2. With the members' rows that is 1,150 cells, or 320 ms of each uplink, which the votes would pay.

**`crowded-liar`.** A member takes in at least 33,000 pieces, and so does a lying one. With members dealt at random, 22% of the honest ones share their interface with three or more others.
Those and the 43 nodes' own pieces are 159,000 packets, or 3.5 s. So members must be spread over the hosts.
