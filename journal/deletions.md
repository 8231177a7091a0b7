# What the live slot needs, rule by rule

**Decision.** Each rule and tuning number of seeding, spreading and sampling was switched off in turn. One stays if a scenario fails
without it, if it is worth more than about 2% of the committee's p99 in `calm` or a `hostile-*`, or if it bounds what a peer can
take. The rest went: two messages, a field of every seed, a setting, 18 of 55 tuning numbers and about 600 lines. The roll call
is not part of this, and [the archive has its own entry](a-smaller-archive.md).

All figures are *simulated*, on the built-in world, in ms: one slot of the scenario's own seed, stopped just after its deadline,
with confirmation off. They are at full scale unless they say "grid 128". The switches were environment variables in a working copy of 1a5bcf03.
*Columns* and *samples* are 99th percentiles, of all honest nodes and of the committee. *Datagrams* are an honest node's by the deadline.

## The problem

The protocol grew in a round in which it was meant to shrink. Most rules had been added against one attack or for one target, and
nobody had asked again once the quotas, the order of the rounds and the new roll call were in.

In a hostile slot the committee's p99 is mostly the roll call's timetable, which hides 300 ms of anything here. So we went by the
columns and the samples too, and kept some rules that no scenario needs today, but that a faster roll call would.

## What went

| Rule | Its numbers | Without it |
|---|---|---|
| Direct seeding, with its setting (last before c7516fec) | `DIRECT_SURPLUS`, `DIRECT_TIME_MAX`, `BUILDER_PACKETS_PER_S` | No scenario chose it. A blob that is 1% full, at 10 Gbit/s, takes [30 to 110 more](direct-seeding.md). |
| The builder paces the worst case over a span | `SEEDING_SPAN` | Nothing (grid 128). |
| Its pause is longer for pages | | `calm`: about 60 more pages from each node. Against liars the manifest comes 300 *sooner*. |
| It stops before the deadline | `SEEDING_ENDS_BEFORE` | 2 more datagrams (grid 128). |
| Each seed carries its slack, which paces the rounds | `FIRST_GAPS_IN_SLACK`, `PAGE_SLACK` | `hostile-liar`: 5,790 datagrams for 5,664, and the same times. |
| More rounds in a thin view | `ROUNDS_THIN`, `THIN_VIEW` | `hostile-boycott`: samples 2,511 for 2,450, and 300 *fewer* datagrams. |
| Only nine rounds go before a distributor's own relaying | `ROUNDS_URGENT` | `hostile-turncoat`: samples 2,496 for 2,451. With no round before it, the p99 is 2,934 for 2,860. |
| Mates compare lists and introduce each other, in five rounds | `MATES_COMPARED`, and three limits on the wire | `hostile-boycott`: columns 2,348 for 2,295. `attack-drip-thin-view`: 2,629 for 2,339, and a p99 of 3,123 for 3,089. |
| A relay serves members first | | Nothing in `mid-5000` or `hostile-turncoat`. |
| It sorts mates by how many pieces they brought | | The same. |
| Nobody waits where most mates work | | Nothing in `calm`. It was [worth 100 at 10 Gbit/s](direct-seeding.md#a-fast-builder-and-the-order-of-relaying). |
| A node is starved if its flow stops | | Nothing in `attack-favour`, `attack-feed` or `attack-drain`. |
| Members are lent more, and a request has its own cap | `REPAIR_CHUNKS_MEMBER`, `REQUEST_CHUNKS_MAX` | Those three: samples 70 to 130 later, and the same p99. |
| Repair for members and working mates has its own place on the uplink | | `attack-drain`: samples 2,520 for 2,449. In `attack-feed` other nodes have theirs 280 *sooner*. |
| Overdue pages are asked of other bands | `PAGES_OVERDUE`, `PAGES_ASKED_OF` | Nothing in `drowned-bands`. A node whose honest mates are all down now has no manifest, and says "unavailable". |
| Lanes are probed only once something has come | | Nothing, but for more probes when the builder is absent. |
| A time of its own for the first probe | `PROBE_FIRST` | Nothing. |
| The supply is measured, and sets the first round of requests | `SUPPLY_LAG`, `SUPPLY_STRANDS_MIN` | Nothing with a full blob. `crowded-calm`: a p99 of 1,683 for 1,568. A small blob's samples come 300 to 480 later against colluders. |
| The band's completion is forecast | | Nothing (grid 128). |
| Samples are asked for before the manifest, and their answers kept | | Liars, a tenth of a blob: samples 999 for 911. |
| Each class has its own wait before it turns to rows | `row_wait` | Nothing (grid 128). |
| Requests beyond a quota are held back | | `hostile-boycott`: 220 more datagrams, and as many nodes on time. |
| Each cell sets its asker back, and a member's further cells may be urgent | `SETBACK`, `URGENT_RANK` | Nothing in `hostile-worst`. |

## What stays

| Rule | Its numbers | Without it |
|---|---|---|
| "Done" ends the seeding and the rounds | `DONE_SHARE` | `calm`: 1,737 datagrams for 1,310. |
| The builder pauses after a healthy network's need, and sends spare strands slowly | `SEEDING_PAUSE`, `SPARE_TIME` | A tiny blob: twice the pieces (grid 128). One even pace for both cost small hostile slots 56. |
| Pages are sent twice | `PAGE_PASSES` | Liars, a tenth of a blob: a p99 of 1,665 for 1,378 (grid 128). |
| Strands are made ahead, and some before the commitment | `BATCHES_AHEAD` | Nothing in the simulator, which cannot show a commitment that takes every core. Not tried on real processes. |
| Rounds, and the first gaps of an early strand | `ROUNDS`, `ROUND_GAP`, `FIRST_ROUND_GAP` | With no long gap, `calm` has 40% more pieces (grid 128). Gaps of 75 cost samples 60, and 17 rounds gain nothing. |
| Few rounds for spare strands | `ROUNDS_SPARE` | 100 to 240 more datagrams in every hostile slot. |
| Seats order the rounds | | `attack-herd`: a p99 of 3,010 for 2,526, and 2,500 more datagrams. |
| Mates that have brought no piece wait | | **`mid-5000` fails**, with 93% on time. |
| A mate's copy cancels a queued chunk | | 40 more datagrams in `hostile-liar`. The seats rest on it. |
| A relay lingers after it has enough | `RELAY_LINGER` | 65 fewer datagrams. But nobody would relay the piece that completes a lane, and a slow flow would wait for repair (derived). |
| A node that has pulled much is starved, and asks faster | `STARVED_SHARE`, `STARVED_WINDOW`, `PROBE_GAP_STARVED` | `attack-feed`: columns 2,631 for 2,122. At the usual pace, `attack-favour`: 2,396 for 2,236. |
| Mates that deliver are asked more often | `DELIVERER_WEIGHT` | `attack-favour`: columns 2,489 for 2,236. |
| Probes, each for a stripe | `PROBE_GAP`, `PROBE_MATES` | Without stripes, 2,412 there. Without probes, [nobody is on time](mending.md). |
| A probe gets only settled chunks | `PROBE_SETTLED` | `hostile-liar`: 400 more datagrams. |
| One quota for repair | `REPAIR_CHUNKS` | At 96, `attack-feed` has 3% of its nodes on time (grid 128). |
| Greetings | `GREETING_SPAN` | Not tried without the lists. They are now the only way in which mates meet for a slot. |
| The first round of requests is small, then widened, and fits the downlink | `HEALTHY_SHARE`, `WIDEN_AT`, `miss_chance`, `ASK_BURST_MAX` | With no cap, `crowded-liar` has 240 more datagrams (grid 128). The cap does not bind at 50 Mbit/s. |
| A round waits for the answers to the last | `patience`, `ANSWERS_PAUSE`, `OUT_AT_LATEST` | With no wait for a pause, `crowded-liar` has a p99 of 3,469 for 3,367, and 30% on time for 42%. |
| A small round does not wait, but backs off | `few` | See below. |
| A round at most triples the asking, within two caps | `RETRY_REQUESTS`, `RETRY_CUSTODIANS` | `hostile-boycott`: 99.1% on time for 99.6%. |
| Samples are rebuilt from rows | `ROWS_MAX`, `ROW_PATIENCE`, `rows_from` | **`drowned-bands` fails**, with 6% of the committee on time. |
| Rows are asked of peers that have served | | `drowned-bands`: 97% of all nodes on time. `hostile-boycott`: 98.9%. |
| A member's first cell is urgent | | `hostile-worst`: a p99 of 3,031 for 2,993. |
| Few cells beyond the quotas | `EXTRAS_SERVED` | `hostile-worst`: 10,909 datagrams for 8,418. With none, `hostile-boycott` has 98.9% on time (grid 128). |
| Bounds on what a peer or a builder can take | `DISTRIBUTOR_SHARES_MAX`, `EXTRAS_HELD_MAX`, `SLOTS_LIVE_MAX` | Not switched off. |
| The margin before the deadline, and the least view | `VERDICT_MARGIN_MIN`, `VERDICT_MARGIN_MAX`, `VIEW_HONEST_SHARE_MIN` | Not switched off: promises 2 and 4 rest on them. |
| With one band, a distributor relays itself. One lane is decoded inline. | | Not switched off. |

## All of it together

| Scenario | Committee p99, before | After | All honest nodes: p99 or share on time, before | After | Datagrams, before | After |
|---|---|---|---|---|---|---|
| `calm` | 1,081 to 1,086 | 1,095 | about 1,415 | 1,450 | about 1,310 | 1,437 |
| `hostile-worst` | 2,993 | 2,945 | 99.94% | 99.83% | 8,418 | 8,570 |
| `hostile-boycott` | 2,805 | 2,776 | 99.86% | **99.34%** | 7,018 | 7,082 |
| `crowded-calm` | 1,568 | **1,865** | 2,075 | **2,780** | 1,567 | 2,328 |
| `crowded-liar`, which fails its check on both sides | 3,307 | 2,989 | 45% | 63% | 6,449 | 6,593 |
| The same at grid 256 | 2,963 | **a miss: 98.4% on time** | 92% | **65%** | 4,066 | 4,881 |
| The same at grid 256, seed 7 | 2,798 | 2,533 | 91% | 100% | 4,259 | 3,274 |
| `deny-most-small` | 2,381 | **2,793** | 4.1% | 4.1% | 5,548 | 5,367 |
| `deny-most-small-worst` | 2,810 | **3,040** | 3.8% | 3.8% | 6,938 | 6,843 |

`calm`'s "before" is from the runs with one switch that changed nothing. The bold figures are the price. If a small blob or a crowded host needs
its margin back, the measured supply and the seeds' slack are what bought it. Slow first gaps for all pages and twice as many strands took `crowded-calm` to 1,787,
but `deny-most-small-worst` to 3,278. `crowded-liar` is on the edge of a collapse, and its three pairs of runs do not agree on which way it moved.

One commit earlier, 42 scenarios and four variants in blob and link ran at full scale, and passed but for `crowded-liar`, which failed before too.
`hostile-slow` and `few-1000` did not fit the 16 GB of the machines, and have no result. On the final code, `hostile-slow` and
`moving-liars` pass at grid 128, and `faults` and `churn-liar` at grid 64.

## What went wrong

- **Rules that cost nothing alone cost something together.** The pace of small rounds, their cap for one sample and the widening of the
  first round each cover for the others. We removed all three, and a small blob's samples came 400 to 700 later. They are back. The
  loser is the commit "sampler: count on few custodians only if the node's own band is late".
- **We took 35% for granted in the requests for rows,** once the supply was no longer measured. Against a boycott most custodians answer, so members
  were sent their rows three times over, in the middle of the window: a p99 of 3,132 for 2,805. Grid 128 did not show it. Rows now go by one bit,
  whether the node's own band was early.
- **None of this lowers the datagrams.** We had hoped that it would. An honest node's 2,200 pieces are set by the honest share, and the cells
  of `hostile-worst` by the quotas. The deletions add 2% against liars, and 10% in `calm`.
- Any change to the builder's timing gives the strands to other distributors, which moves a hostile slot's columns by up to 140 either way.
  Only the switches that leave the builder alone can be compared more closely than that.

## What came back

The seeds' slack, the measured supply and asking before the manifest are back, with the rules that were deleted in the same commits. Without them, columns came 240 ms later in
`crowded-liar`, and requests for samples moved from the idle start of the slot to its busiest part. With [subscriptions](subscriptions.md), 82% of its committee was then on time, in place of all.
So those rows of *What went*, and the table of all of it together, describe b069479c and no later commit.
