# Relaying by merit

**Decision.** A relay sends each parcel first to committee members, then to the mates that have brought it most, and
last to those that have brought nothing. Nobody is refused.

*The limit on incitement and the echo rule have since gone, and a relay now serves its oldest chunk first
([who sets the effort](who-sets-the-effort.md)).*

*Some of these rules have since [been removed](deletions.md).*

## The problem

The committee waits for the weakest band, which finished 240 ms after a typical one. We had put that down to the extra
rounds that it takes a spinner to hit one of its few honest custodians. But the breakdown had another line: the busiest
relays sent 5.7 MB, which is 1.8 s of their uplinks. In a band with 13 honest custodians among 78, they are saturated for
the whole slot, and five of every six datagrams go to a mate that gives nothing back. A builder at 10 Gbit/s made every
band like that.

## Options

Simulated, full scale, `hostile-turncoat`, one slot. The rows share their spinners, so differences of 20 ms are real, but
another slot moves them all by 100. Times in ms. The losers are in 1be4384.

| Order on the uplink | Weakest band, median | Samples, p99 | Committee p99 | Relaying |
|---|---|---|---|---|
| At random (f33f857) | 2,369 | 2,490 | 2,503 | 2.77 MB |
| By merit; 5 rounds of spinning go first | 2,321 | 2,449 | 2,505 | 2.53 MB |
| The front of the line, all spinning, then the back | 2,293 | 2,430 | 2,515 | 2.50 MB |
| 5 rounds, the front, the other rounds, the back | 2,223 | 2,349 | 2,496 | 2.57 MB |
| The same, and one of two racing relays drops its back | 2,225 | 2,358 | 2,488 | 2.48 MB |
| The same, and the back is held for 120 ms to find out | 2,245 | 2,370 | 2,498 | 2.42 MB |
| **9 rounds, then by merit** (with the racing rule, since removed) | 2,260 | 2,386 | **2,433** | 2.52 MB |

Merit gave the honest nodes their columns 100 to 150 ms sooner, and at first the verdict did not move at all. Turncoats say
"no" until they have their own columns, they are at the back of every line, and the roll call waits for them. The orders
that are best for honest custodians leave the back waiting behind a spinner's 700 ms of rounds. So we kept the simplest.
Against liars with a builder at 10 Gbit/s it took the p99 from 1,880 ms or more to 1,441.

**Why not refuse those who give nothing?** It would cut the relaying to a third. But a far-away honest node is rarely the
first to bring anything, and cannot be told from a liar; and liars who got nothing would ask for it by mending, so the
bytes would be the same. Merit decides only who waits, and no promise rests on it.

**Why not make the turncoat stop saying "no"?** The lab's rules would allow it, since by following the protocol it would
have had its columns sooner. It would take about 90 ms off the number and nothing off a real attack, so we did not.

## What went wrong

**The racing rule was a gain only against an adversary that did not know of it.** Once turncoats brought each honest mate
three parcels, to get to the front, the p99 was 2,382 ms with the rule and 2,392 without. And echoing a relay's own parcel
at it made it drop its back: mending doubled to 0.68 MB, and the last honest node had its columns 200 ms later. It is last
in 163e332.

**Merit made incitement fatal.** In `attack-incite`, colluders ask every honest mate to relay every piece. In a random order
27 relays of one piece cover the band between them. In order of merit they all serve the same front, saturate their uplinks,
and never reach the back, and no roll call had passed by 3.1 s. We thought of letting mending go first, but under a flood that
would hand the uplink to the flooders. What tells the two apart is how often a node is *asked*: spinners cannot ask for more than
14 datagrams for each parcel that it receives, and a weak band needs 8. Beyond 10 it serves only the very front, and the rest
mend. That took the attack to 2,980 ms.

## The upload

An honest node was to send at most 4 MB in `hostile-liar`. It sent 5.5. Simulated, full scale, one slot each:

| Attempt | Saves | Costs | Kept |
|---|---|---|---|
| One row for each node and not two, fetched without proofs ([row-completion.md](row-completion.md)) | 0.57 MB | nothing | yes |
| Merit, which silences later relays sooner | 0.2 MB | nothing | yes |
| Fewer polls from outside the committee | 0.1 to 0.2 MB | nothing | yes |
| 180 ms between the rounds of a page | 0.09 MB | the manifest is 80 ms later, which nothing waits for | yes |
| Relays stop 60 ms after their band is done, and not 150 | 0.09 MB | nothing | yes |
| 130 ms between the rounds of the early strands (12f3d0b) | 0.14 MB | 35 ms | no |
| Holding the back of the line (1be4384) | 0.06 MB | 10 ms | no |
| Bands of two columns ([band-width.md](band-width.md)) | 1.3 MB | 350 ms | no |

That leaves about 4.4 MB, and **the target is missed**. Relaying is 2.4 MB of it, and would be 1.8 with no duplicate at all,
because each honest node feeds 2.7. Narrow bands would meet the target, and we would rather have the time.
