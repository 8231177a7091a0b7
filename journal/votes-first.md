# Votes first, and one ring for all askers

**Problem.** Against `ruthless` the committee's p99 was 3,058 to 3,158 ms, where the target is 2,900, and [a few nodes lacked a sample](bugs/verdict-42.md).

**Decision.** Askers share one ring of each band. Repair and other nodes' samples wait until the members have had their pieces.
**`attack-ruthless-turncoats` still misses the target, and so do the samples,** which should all be in by 3,300.

Figures are **simulated** at full scale unless labelled: one slot and one run each, the measured world, 25/250 Mbit/s, 60% colluding and 5% down. Runs were cut at 4.05 s or sooner, so they have
no audit. Times are in ms. Bytes come from temporary counters on an eighth of the honest uplinks.

## What was measured

| Build | Scenario and seed | Members: p50; p99 | Samples: p99; last | Nodes without |
|---|---|---|---|---|
| Before | `attack-ruthless-turncoats`, 501 | 3,018; 3,158 | 3,857 | 16 |
| A ring with 28 servers, and small shares until the rush. Repair got more at 2.8 s. | the same | 2,974; 3,144 | 3,842 | 1 |
| 32 servers, and 70% for samples ahead of any account that has had its portion | `hostile-ruthless`, 502 | 2,730; **2,895** | 3,651; 3,799 | 0 |
| **As it is now** | `attack-ruthless-turncoats`, 503 | 2,928; **3,006** | 3,766; 3,900 | 0 |

Only the first two rows share a seed, so the last row's gain may be partly luck. The changes were not measured apart.

Three whole runs of `attack-ruthless-turncoats` at ed0ae3d2, on the fresh seeds 12706 to 12708, gave 3,060, 3,115 and 3,106, and passed every check. Every honest node had its samples, the last at 3,941.
So 3,006 was mostly its seed: the worst of three was 3,142 before, and the gain for the committee is within the spread between seeds.

| kB on an honest uplink by 2.7 s against `hostile-ruthless` | [Before](common-strands.md#where-the-time-went), on another seed | The third row |
|---|---|---|
| Samples | 491 | 245 |
| Repair | 340 | 38 |

## The ring

If each asker draws its own order, each of 262,500 samples is a new chance to find no honest server. On a shared ring the chances are the 3,500 gaps between honest custodians.
An exact place also replaces an estimated one. All of this table is **derived**.

| Order | Servers | Slots in which some node has no honest server |
|---|---|---|
| Each asker's own | 28 | nearly all, with 7 nodes each |
| A ring | 28 | 1 in 50 |
| A ring | 32 | 1 in 280 |

Ranks still order the requests, and colluders who relay can still blur them. The quota does not depend on them.

## The portion

A custodian cannot tell when the honest members are done, but it can tell when an account has had what an honest one usually needs. At first samples went ahead whenever the *next* account had.
An independent check showed by reading that seven colluders could have their portions early, and so put samples ahead of every member. Now *all* waiting accounts must have had theirs.
A colluder can prevent that, which leaves the samples to the rush. The rush begins 75 ms later than it would have, because it has 300 more cells and colluders have claimed most of the last.
The same check showed that members' pages must keep their share of repair.

## Against turncoats the limit is the member's downlink

Freeing 0.6 MB of each uplink gained 14 ms there, where we had expected 190. Members begin at about 1.2 s, and stay a whole burst behind the hoarders, so custodians already serve them first.
A member takes in 37 MB of pieces and about 6 MB from colluders, which need 1.4 s of its link. Only an earlier start or a fuller link helps.

These trials used a cheaper turncoat, which claims no samples and no repair and says no hellos, on seed 501. None was kept.

| Trial | Members: p50; p99 | `crowded-calm`: million datagrams; nodes with no verdict at 2.6 s |
|---|---|---|
| Before | | 15.3; 112 |
| Yeses put the start off only for a member whose pongs have shown a queue of 8 ms | 2,834; 3,002 | 17.6; 596 |
| That, with a burst of 10 after 1.8 s, and half the price for a request | 2,744; **2,881** | not run |
| The first, with a start at 1.13 s in place of 1.05 | not run | 15.3; 101 |

- **The earlier start** comes before two in five crowded members have seen their queue. The last row costs `crowded-calm` nothing, and should gain about 100 ms against turncoats (derived). It is the trial to take further.
- **The larger burst** also goes to colluders who stay away until the members are nearly done. Even a burst of 6 lets them put 1 MB first, or 350 ms (derived). That attack was not run.
- **The lower price** was not run on shared hosts or in `late-deadline`, for which the price was made.
- **Ending a distributor's rounds once its own band is complete** would save about 0.3 MB. Colluders could then complete some bands in order to starve the rest, so it was not run at full scale.
