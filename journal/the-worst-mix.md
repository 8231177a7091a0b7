# The search for the worst mix

**Problem.** Each behaviour played one trick, and the attacks that broke the first protocol were combinations. `worst` has to be the
strongest strategy that we know, and has to be found again whenever the protocol changes.

All figures are *simulated*, with the measured world, 60% colluding and 5% crashed. They are the committee's p99 in one slot at full
scale on seed 2, unless they say otherwise. That p99 is the second slowest of 131 members, so 50 ms mean little.

## How it searches

A trick is a key of `[[malicious]]` that any behaviour can add, so every mix is a scenario file. `larkspur search` climbs a hill over
those keys. We did not build a population or a model of the score: a full-scale trial takes one to two minutes, so a search has tens of
trials and not thousands.

| Search | Trials | From | To | What it found |
|---|---|---|---|---|
| The first protocol (c3bba30), `--grid 64` | 30 | 2,041 ms | 3,696 ms | A boycott of a quarter of the bands from near the builder, with bribes, echoes and a flood at the builder. Nobody had tried it. |
| The new one (ac56c19), `--grid 64` | 69 | 2,271 ms | 2,662 ms | Corrupt nodes near the builder. It tried herding, which breaks that commit at full scale, and saw next to nothing. |
| The new one (034dc8e), full scale, two seeds | 11 | 2,944 ms | 2,944 ms | Nothing slower than the mix that we had made by hand. |

**A small grid hides attacks on the uplink.** At `--grid 64` a band has an eighth of the pieces and its links have 42% of their rate, so
relays have three times the slack. Herding an eighth of the pieces made that slot *faster* (2,048 against 2,258 ms), and took the full
one from 2,492 to 3,506 ms. Every break below came from reading the code, and not from the search. The search is good at combining
tricks, and cannot invent one. Its first version also spent half of its trials on keys that did nothing, such as the time of a drain
that was off, so a key and its parameters are now one choice.

## What reading the new protocol found

| Trick | Against ac56c19 | Cause | Now (0ace48f) |
|---|---|---|---|
| None: `turncoat` | 2,492 ms | | |
| Herding: a distributor asks a whole band to relay one piece (`attack-herd`) | 3,506 ms at an eighth of the pieces, and **nobody on time** at a quarter | Relays served the oldest piece first, so they marched in step and no copy cancelled another. | 2,118 ms: it only adds supply. |
| Members ask for every cell that they may (`attack-spent-samples`) | 3,027 ms, and **4% of all honest nodes on time** | 12 MB of answers at each custodian went before relaying, repair and all other samples. | 2,640 ms, and 99.9% |
| The same, once those answers went last | 2,832 ms, after the first fix | The few that were still urgent held up a member's own polls by over 100 ms, which suspends its roll call for 400 ms. Polls now go first. | 2,627 ms with the last word |
| The last word (`attack-last-word`) | 2,676 ms | A member heeds one "not yet" in a lap, so a turncoat saves it for its last truthful moment. | 2,492 ms |
| A sample and a poll from every colluder (`attack-crowded-samples`) | 2,786 ms, and 96% of all | The 200 B answers to a wrong header went before relaying. | 2,499 ms and 100%, at 034dc8e |

A false denier gained the same timing. It keeps quiet until the data is out, and then spends its one "not yet" in the 1.3 s that matter,
and not over a lap of 1.7 s. `deny-silent` then passed at 3,470 ms, 80 ms before members give up (29abac3).

## What did not work

| Tried | Result |
|---|---|
| Hurrying everybody but the committee to their columns, so that relays stop (`attack-feed`) | 1,881 ms. Whatever colluders give away helps more than the trick hurts. |
| 20 bribes for each mate, or working until 300 ms | 2,281 and 2,248 ms, against 2,588 without, for the same reason. |
| A page burst | 2,604 ms, against 2,588. |
| A boycott of 25% or 70% of the bands | 2,564 and 2,568 ms. |
| Views with every colluder and 5%, 20% or 45% of the honest; twice as many stale entries as members | Nobody fooled (`--grid 64`). |
| Two blobs, 0, 0.9 or 1.8 s apart, with eight bands drowned | Every check held (`--grid 64`). |
| Ground keys | Not simulated. Keys are fixed before the randomness, so the only way to choose a band is to share a key, and a set that has one twice is refused. A chain must therefore refuse such a key itself, or its whole set is. |

## `worst`

It is a turncoat with the last word, whose members spend their samples, and which baits and forges headers: 2,721 ms on the seed that it
was chosen on. On three fresh seeds of two slots it took **2,729, 2,748 and 2,733 ms** (7d83548), with every member and 99.9% of all honest
nodes on time. `hostile-liar` takes 2,359 ms. The first such runs had 80 million packets in slot 0 and 35 million in slot 1, which showed
that the early requests of later slots named the wrong slot. A test of one slot could never have.

Three attacks that broke the first protocol now pass at 7025993: `attack-page-burst` at 2,359 ms, `attack-page-burst-asks` at 2,634 and
`attack-band-bulk` at 2,900.

The bait has since given way to [dripped samples](dripped-samples.md), which took 3,203 ms until the sampler was mended.

Two mixes go further, and are scenarios of their own. `attack-busy-members` adds 3 Gbit/s of costly junk at the committee, and takes
2,829 ms. With the forged headers that is over 90% of each downlink, which is too near to filling it for `worst`. `attack-all-requests`
is no slower for the committee (2,652 ms), but leaves only 91% of all honest nodes on time. That one is open.

**False denial creeps in by accident.** Only `deny` may say "not yet" falsely. Twice an attack looked stronger than it could honestly
be: bribes quieted the honest relays and so starved other colluders, and members that asked for 175 MB of cells drowned themselves.
Both then said "not yet", truthfully and by their own doing. Bribes now reach colluders too, and a node that asks in bulk never denies.
Turncoats in `worst` rebuild their columns 16 to 36 ms after honest nodes do, from the median to the p99.

## Against subscriptions

We tried 17 mixes at full scale, each with one change from the turncoat, and then nine that combined the best (*simulated*, one slot each, the committee's p99 in ms). The turncoat took 2,842. Moving its junk or
its drips changed nothing. Baits in place of drips took 2,935, favours 2,949, and herding 2,907. Wrong answers in place of none took 3,111, and **3,323 with herding,** which is now `worst`.
We have not yet found where its time goes. The search was by hand, since a small grid hides what fills a member's downlink.
