# Streams near the limit of the uplinks

**Problem.** Under attack [the first streams](streaming.md) ended within 40 ms of the time at which a member gives up, and
[decoys](bugs/verdict-22.md) made members miss. The target was 2.9 s against the strongest attack. It is missed: the figure is about 3.2 s.

Figures are **simulated** at full scale unless labelled: one slot, the measured world, 25/250 Mbit/s, 60% colluding and 5% down. Runs were cut
between 3.5 and 4.1 s, so they have no audit. Times are the honest members' p50 and p99 in ms to a durable verdict. Each is one run, and the
code changed between them. Seed 1 was used for tuning. Byte counts come from temporary counters.

## Where the time went

Every honest uplink is full from 0.4 s to the deadline, so each 100 kB that it sends before the members are done costs them 32 ms.
A colluding member can ask exactly as an honest one does, so no queue gives the honest more than their 36% of the streams. That makes 4.0 MB
of streams the floor for each uplink (derived). Rebuilding, writing and syncing the blob take about 0.25 s after the last piece.

| kB on an honest uplink by 2.8 s, seed 1 | Before, against `ruthless` as it was | After, against `stall` (below) | Floor |
|---|---|---|---|
| Relaying to honest mates | 1,980 | 1,060 | 700 |
| Relaying to colluders | 830 | 240 | 0 |
| Samples | 610 | 360 | 170, for members |
| Repair | 220 | 130 | |
| Distributing, and the manifest | 830 | 710, with a saving that was [dropped](#what-failed) | |
| Streams | 3,200 | 5,180, of which 1,620 for the honest | 4,000 |

A member also took 9,600 pieces twice. It now takes about 900 twice, nearly all in its last 300 ms.

## What each change gained

`ruthless` as it was gave each member 11,400 useful pieces as bait, a third of the blob. So the steps were measured against `stall`, which is the same
mix with no bait and no piece in any answer.

| Change | Against | Before | After |
|---|---|---|---|
| A relay waits by its round, and mates pay for the front in pieces | `ruthless` before and `stall` after; kB relayed | 2,850 | 1,620 |
| Members ask only for what a custodian's bitmap shows | `stall` | 3,259; 2 of 136 miss | 3,149; 3,277 |
| Smaller shares for samples, for repair of mates that give nothing, and for the back in a poor slot; a burst of 6 | `stall` | 3,149; 3,277 | 2,918; 3,039 |
| The same, with requests paced by their expected pieces and not by a window | the old `ruthless` at 150 down; on time | 0 of 136 | 114 of 136 |
| All of those | `hostile-worst` | 3,311; 3,501 | 2,903; 3,017 |
| Pieces that do not come are refunded to the pace, as surplus ones are charged | the old `ruthless` at 150 down; on time | 2 of 136 with the charge alone | 109 of 136 |
| A burst of 12 until 1.8 s, for late starters | the new `ruthless`, seed 4 | 3,028; 3,224 | 3,026; 3,197 |

Not measured by themselves: the start at 1.05 s in place of 1.3, a wait of 40 ms a round in place of 25, reports of a poor supply in pongs, and
charging pongs to their account.

**Bitmaps.** A guess needs a list that is longer than the request, and all of it is leased. Leases then ran out, and members asked twice. With the
custodian's bitmap the list is exact. A member asks for a new one only when the old one leaves it little to choose from, so bitmaps are frequent only
while it keeps up with the seeding. They and the notices take 160 kB of an uplink, where the first design's took 210. Sending each new
strand's number with the pieces would cost as much (derived), and needs a new field.

**The round's wait.** A colluding distributor gave a piece to all 24 rounds at once, and eight honest custodians relayed it.

**The price of the front.** One piece used to buy a mate all the others. At a price of one for six, two bribes did. At one for four, about 1% of the
honest run out of credit and repair the rest: their columns come at 2.2 to 2.6 s in place of 1.9, and the last by 3.0 s.

**The start.** Against colluders who behave until the count is due, a start at 1.3 s gave 3,128 and 3,269, with 88% of every uplink streaming. Only an
earlier start helps there. A healthy count now passes at 1,054 ms in the median.

## The strongest mix

Every real piece helps the member, so the strongest mix sends none, and takes uplink instead. `ruthless` now herds, bribes each mate three times, shows
decoys, stalls every request, hoards, and sends empty requests. It was found by reading the counts above, and `larkspur search` was not run again.

| Mix | Seed | On time | p50; p99 |
|---|---|---|---|
| `hostile-worst` | 1 | 136 of 136 | 2,903; 3,017 |
| `deny` with decoys, one bribe, stalling and hoarding, before a missed first guess was forgiven and with the start at 1.3 s | 1 | 136 of 136 | 2,954; 3,406 |
| Much as the new `ruthless`, with late pieces and two bribes, at a price of one for six | 2 | 131 of 131 | 3,069; 3,275 |
| **`ruthless`**, before pongs reported the supply; 99.7% of all honest nodes had their samples | 3 | 140 of 140 | 3,042; **3,268** |
| **`ruthless`** | 4 | 149 of 149 | 3,026; 3,197 |

`hostile-flood`, `hostile-liar`, `deny-most` and junk at the members were not run again at full scale.

## Narrower links

| Mbit/s down | Case | Target | Result |
|---|---|---|---|
| 250 | `ruthless` | 2,900 | **missed:** 3,197 and 3,268 |
| 150 | the old `ruthless`, which is weaker | on time | **missed:** 109 of 136, p50 3,374 |
| 100 | `hostile-silent` | on time | **missed:** 0 of 138. The mean member has 90% of the pieces by 3.6 s. |
| 50 | `ruthless` | 15 MiB | **missed:** 8 MiB pass, 147 of 147, p99 3,348. No more was tried, and the builder's fallback stays at 7. |

At 150 and 100 the link is about 90% full from 1.0 s on, and at most 3% of the pieces come twice. The last piece must come by 3.3 s, and few exist before 0.6 s.
That leaves 34 MB at 100 Mbit/s, where the pieces and the member's own band take 39 (derived). So no tuning passes there. At 50 there is room: until 1.6 s
pieces take under half of the link, because the pace is spent on untried custodians that stall.

## What failed

- **Pages only for mates that have brought a piece.** It saved 70 kB, and 3 of 3,500 honest nodes never got the manifest.
- **A rush of samples in 90% of the uplink,** to begin it later. The other nodes' p99 to their samples was 3,911 ms, against about 3,850 with 85%.
- **Keeping the best lanes ahead,** so that the disk writes them while the rest come. It is in the code (`STAGGER`), but the lanes still end together, even at
  100 Mbit/s. The likely cause is that their ranks keep changing. Up to 0.17 s is to be had there (derived).

## What is left

By 2.8 s bribers still take 0.8 MB of each uplink in relaying and repair. Distributors send 0.25 MB after the lanes are complete, and the manifest takes 0.37.
Colluders' claims start the rush of samples at about 3.05 s, which then slows any member that is not done.

## All together, on fresh seeds

Simulated at full scale on ae9cecda, with default settings, the measured world, one slot and one seed each. The whole runs passed every check.
A cut run cannot show `retrievable`. "Before" is 06546123, on other seeds, and its `ruthless` was weaker.

| Scenario | Seed | Members on time | Committee p99, ms | Before | Honest nodes with their samples |
|---|---|---|---|---|---|
| `calm` | 7106 | 400 of 400 | 1,105 | 1,437 | 100% |
| `crowded-calm` | 7107 | 400 of 400 | 2,348 | | 100% |
| `bft` | 7111 | 234 of 234 | 1,469 | | 100% |
| `bft-1000` | 7110 | 190 of 190 | 2,147 | | 100% |
| `hostile-silent` | 7105 | 133 of 133 | 2,611 | 2,660 | 100% |
| `deny-most` | 7103 | 137 of 137 | 2,882 | 3,272 | 100% |
| `hostile-liar` | 7104 | 135 of 135 | 2,968 | 3,306 | 100% |
| `hostile-flood`, cut at 4.1 s | 7102 | 144 of 144 | 3,044 | 3,527 | 98.97%, where it was 99.7% |
| `hostile-ruthless` | 7101 | 149 of 149 | **3,269** | 3,262 | 99.77% |

Nobody was fooled in `staked-victims` (7108), `victims` (7109) or `eclipse` (7112), each cut at 4.1 s.
