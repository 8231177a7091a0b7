# Who sets the effort of spreading

**Decision.** Nothing that a peer says or does lowers the effort of the builder or of a distributor. The builder draws its
recipients evenly and hears nobody. Distributors follow a timetable. Only the distributor that the builder's signature names
can have a piece relayed, and only by the custodians that an honest one would ask. Nine rules went, and four were added.

All figures are simulated at full scale, one slot each, unless they say otherwise. *Columns* is the time at which steady
honest nodes had their columns on disk, in ms: median / 99th percentile / last.

*Some of these rules have since [been removed](deletions.md).*

## The problem

At 4c003f4 three attacks beat the seeding, and none of them needed much.

- **A flooded builder.** It seeded only those who had greeted it. Colluders drowned the honest greetings, repeated their own,
  and nobody was on time.
- **A page burst.** Anybody who has the manifest can make all 256 pages. Bringing them earned merit, and asking for them to be
  relayed tripped the limit on incitement, so honest relays served only colluders. Between 0 and 68% were on time.
- **A boycott.** Distributors eased off when their own band was well supplied, and colluders supplied every band but a few: 3.6 s.

Each is a rule that saves effort on evidence which the adversary can produce. So we listed all such rules.

## Every rule that lowered effort

| Rule | When the adversary chooses its input | Now |
|---|---|---|
| The builder seeds only those who greeted | It drowns the honest greetings, and gets the whole uplink. | Gone. |
| The builder skips those who miss a second greeting | The same, for the price of a 550 ms flood. | Gone. |
| Fewer, slower rounds when the supply is high | It supplies the distributor's band and starves another. | Gone. |
| Fewer rounds once the distributor's own band is complete | The same. | Gone, and with it the *vital* strands that patched both. |
| A relay that is asked too often serves only the front of its line | It asks too often, with free pages or with other nodes' pieces. | Gone. |
| A crowded relay drops a piece that is echoed to it | It crowds the relay, and echoes. | Gone. |
| A relay skips mates that have not greeted it | It drowns a node during the greetings. A healed partition did the same by accident. | Gone, with both special cases for nodes that were cut off. |
| A relay skips mates that say "done" | Nothing: a liar only forgoes its own pieces. But it cost 0.8 million packets. | Gone. |
| Pages earn merit | It makes them for free. | Gone. |
| The builder stops, and ends the rounds, when 90% of **every** band say "done" | It has 60%. It can feed all but a tenth of each band, who then pull from the rest. It can keep the builder going, which harms nobody. | Kept. |
| A relay does not begin a chunk that a mate has sent it | It sends each piece to some honest mates and not to others, who then pull (`attack-favour`). It must deliver every piece to do so. | Kept: without it every round's relay would send to the whole band. |
| A relay stops 40 ms after it has enough | It completes some honest nodes early. The rest then pull, from nodes that have everything (`attack-feed`). | Kept. |
| Where most mates have brought no piece, those wait until the uplink is idle | A colluder buys the front with one piece, which at worst makes the order random. It cannot move an honest mate behind the idle. | Kept. |
| A mate is lent 96 chunks at most, and whoever has had least goes first | Colluders drain their own budgets, and delay an honest mate's *n*th chunk by *n* of theirs each (`attack-drain`). | Kept. |
| A distributor takes six times its share of strands at most | Only the builder sets this input. | Kept. |

The four new rules are the timetable, the named distributor, the order of its rounds, and six more rounds in a thin view. None has an
input that a peer can set, except that a colluding distributor can waste its own strand.

## Time in place of evidence

The supply rules existed because a healthy network should not pay for fourteen fast rounds: each round whose piece arrives before
the previous relay's copy makes a duplicate for 78 nodes. But a strand that leaves at 0.3 s is not needed before 1.9 s in a hostile
slot, and in a healthy one its first round is enough. So it can have slow rounds in *both*, and nobody has to know which this is. The
builder writes into each seed how long the strand has until the last one that a hostile slot needs. The distributor spreads its rounds
over that time. A healthy slot is over after four or five of them, and the builder then says so.

| | Columns | An honest node sends | of which relaying |
|---|---|---|---|
| `hostile-liar`, before (4c003f4) | 2,005 / 2,168 / 2,271 | 4.51 MB | 2.49 MB |
| `hostile-liar`, the first timetable | 2,083 / 2,199 / 2,260 | 4.37 MB | 2.36 MB |
| `calm`, the same | 852 / 924 / 963 | 1.47 MB | 0.85 MB |

**The median is 80 ms later, and that is the price of hearing nobody:** the 5% that are down now get their 5% of the strands. The
weakest bands gained as much from the other changes.

**Skipping the dead, safely?** We looked for a way, and found none that is worth a rule. Skip the silent only if they are under 7.7%,
and the honest share can never fall below 35%; but 3% of silent colluders switch that off, so it gains nothing in the worst case. Skip up
to that share whatever happens, and a drowned builder loses 240 ms. Believe silence only while the builder's downlink is not full, and the
gain is 75 ms, but it rests on seeing every drop, which a filter upstream would hide (all derived).

## Incitement without a limit

The builder signs each strand together with its distributor's number, and every datagram between validators is authenticated. So a
colluder can no longer turn another's piece into 27 requests to relay. It can do so with its own strand, but then it has given the band a
piece.

**We thought that this was enough, and it was not.** Our relays served their oldest chunk first, and cancelled one that they had not begun
when a copy came. We argued that the least busy relay would serve a piece that many held, and so cancel the others. But when all 27 get the same
pieces in the same order they march in step, and all have begun before any copy arrives. `attack-herd`, written independently of
the relay, broke promise 4 with it. Grid 64 did not show it.

| Option | |
|---|---|
| Serve the queue at random | Not built. It works only once the queues are some forty chunks long, which is 450 ms (derived). |
| A public order of relays, by a hash | Not built. The first colluder in it knows the five honest relays that follow, and silences all of them by giving the piece to just those five. With a secret order it must feed half of the honest mates to silence half of the relays (derived). |
| **An order drawn from the pairwise secrets** | The distributor knows all of it, a relay knows its own round, and nobody else knows anything. A relay refuses rounds past the 24th, and serves the earliest first. It costs a distributor 10,000 hashes. |

| Share of their pieces that colluding distributors herd | Committee p99, oldest first (0929f15) | With the order (aa8e7f9) | Columns, with the order |
|---|---|---|---|
| None | 2,492 | 2,553 | 2,159 / 2,312 / 2,472 |
| 5% | 2,675 | 2,437 | 1,989 / 2,173 / 2,376 |
| 12% | 3,506 | 2,263 | 1,842 / 2,034 / 2,199 |
| 25% | nobody on time | 2,074 | 1,667 / 1,827 / 1,915 |
| 60% | not run | 1,892 | 1,435 / 1,538 / 1,647 |

Herding now only adds to the supply. The two columns are a few commits apart, and their distributors differ.

Pages are not bound to a distributor, since the proof would not fit their datagram. They need not be: each request to relay a page brings a
page that the node lacked, and the 54th ends the matter.

At 0929f15 or just before it:

| Attack | Columns |
|---|---|
| The page burst (`hostile-worst` at the time) | 2,058 / 2,213 / 2,300 |
| `attack-page-burst-boycott` | 905 / 2,156 / 2,290 |
| `attack-incite` | 2,009 / 2,084 / 2,116 |
| `attack-favour` | 1,983 / 2,124 / 2,264 |
| `attack-feed` | 982 / 2,119 / 2,613 |
| `attack-drain` | 2,055 / 2,312 / 2,710 |
| `attack-needle` | 2,165 / 2,279 / 2,408 |
| `attack-hush` | 2,226 / 2,393 / 2,516 |
| `attack-builder-recall` | 2,060 / 2,202 / 2,345 |
| `drowned-builder` | 2,068 / 2,191 / 2,318 |
| `flooded-builder` | 1,990 / 2,121 / 2,203 |

**A manifest with no path of its own** was the other lead. The fingerprints cannot shrink, since their 22 KB is what a union bound over all
sets of 257 columns costs, and every node needs all of them. Riding in the pieces they would fit, at 106 B each, but then a node in a dead
band would have no manifest, and a blob of six pieces has no room. Pages now share the stock, the relay and the repair with pieces, and a
mate is lent pages that are already in stock, so none is coded for a request.

## The weakest bands

What is left of the boycott is the weakest band with no help, in a view that lacks 30% of the honest. Its 15 honest custodians then look like 10
among 72, so a piece takes 6.4 rounds, and fourteen rounds lose a tenth of the pieces (derived). `hostile-boycott`, whose 99th percentile lies in
the five starved bands:

| | Columns |
|---|---|
| Strands past 3.5 blobs' worth dropped once the distributor's own band is complete | 930 / 2,658 / 3,565 |
| No strand dropped (0.3 MB more for every node) | 930 / 2,543 / 2,739 |
| Twenty rounds, dropped past 4.5 blobs' worth | 933 / 2,388 / 2,593 |
| **Twenty rounds in a thin view, and five for strands past 3.5 blobs' worth** (651e9ce, with the new roll call) | 1,022 / 2,309 / 2,473 |
| The same attack in full views, with fourteen rounds | 902 / 2,207 / 2,343 |

**The first row was our wrong guess.** We had kept one rule about the distributor's own band, with a floor of five deviations over what a band
that is 35% honest needs. The weakest band in a thin view needs more, and ran dry with a few pieces to go. A floor under an adversary's lever has to be
right for the worst band and the worst view together, so we removed the lever: strands past the floor get five rounds, whatever happens. Twenty rounds
for everybody cost 0.25 MB, so a distributor makes them only if it lacks more than 5% of the addresses.

Other settings, against liars:

| | Columns | Kept |
|---|---|---|
| Seed 2: mates that have brought nothing wait | 2,070 / 2,207 / 2,321 | yes |
| Seed 2: one line for all mates | 2,092 / 2,267 / 2,453 | no |
| Seed 41: nine rounds go before the distributor's own relaying | 2,123 / 2,256 / 2,416 | yes |
| Seed 41: all of them do | 2,132 / 2,273 / 2,388 | no |
| Seed 41: none does | 2,146 / 2,273 / 2,406 | no |
| Seed 41: rounds twice as close, for 0.1 MB more | 2,122 / 2,256 / 2,368 | no |

These settings were switches of a working copy (6afe108). Turncoats buy the front of every line with three pieces each, and against them the first
of these matters more (`hostile-turncoat`, switches of a working copy of c2a5315):

| | Columns | Committee p99 | Kept |
|---|---|---|---|
| Three rounds go before the distributor's own relaying | 2,159 / 2,312 / 2,472 | 2,553 | no |
| The same, and the front is for those who have brought an even share | 2,105 / 2,245 / 2,344 | 2,606 | no: the turncoats are then late, and say so |
| **Nine rounds** | 2,110 / 2,241 / 2,423 | 2,527 | yes |
| Nine, twice as close | 2,111 / 2,235 / 2,409 | 2,502 | no: more packets in a healthy slot |
| Nine, and two parity seeds for three | 2,099 / 2,236 / 2,393 | 2,481 | no: it loses 200 ms at 3% loss (derived) |

## With fresh seeds

Committee p99 in ms, one slot for each of the seeds 71, 72 and 73, at 25425a6 or ebd147d. Every check passed, and at least 99.9% of all honest nodes were on time.

| `drowned-builder` | `flooded-builder` | `attack-page-burst` | `attack-page-burst-boycott` | `attack-page-burst-asks` | `hostile-boycott`, without its audit |
|---|---|---|---|---|---|
| 2,500, 2,494, 2,434 | 2,589, 2,592, 2,505 | 2,469, 2,439, 2,377 | 2,172, 2,108, 2,066 | 2,828, 2,948, 2,916 | 2,451, 2,430, 2,358 |

In `attack-page-burst-asks` the columns' 99th percentile is within 40 ms of the plain burst's. The rest is the colluding members' requests for samples.

## What is missed

`hostile-liar` takes 2.38 to 2.45 s and `hostile-turncoat` 2.53, where the target is 2.3. The builder's link alone accounts for 1.73 s, and the three hops with their
rounds for 0.35.

An honest node sends 4.4 MB in `hostile-liar`, and should send 4. Relaying is 2.3 MB of that, of which two thirds go to mates that give nothing. Refusing them
would meet the target, and would be one more rule that lowers effort on evidence which colluders can arrange: under `attack-favour` honest mates bring nothing either.
