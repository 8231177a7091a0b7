# The adversaries, and what they found

**Problem.** The scenario format names behaviours, not messages. A lazy "liar" or "withholder" would
make every figure in this project look better than it is. So each one was written against this
protocol's own messages, to win, and each attack on safety has a control: with the defence switched
off it must succeed (`crates/lab/tests/attacks.rs`).

Figures are *simulated, scaled down* to `--grid 64` (1,250 nodes), on the world of measured
round trips, unless they say otherwise.

## How they are built

| Option | Why not, or why |
|---|---|
| Separate scripted attackers | They stop asking as honest nodes do, and go stale whenever the protocol changes. |
| A filter on datagrams | A dropped message has already been paced, so the attacker's uplink looks busy. |
| **The honest role inside a filter on messages** | Dropping is free, and whatever the filter leaves alone stays up to date. |

Colluders in a devnet share no memory, and 6,000 of them cannot each hold a 128 MiB grid. So a colluder
tells the builder what a victim asked for, and the builder sends it. That also leaves one party to count
what is out, by decoding lines as honest nodes would, and to stop just before the blob could be rebuilt.

## What each behaviour does here

| Behaviour | Its worst use of the protocol |
|---|---|
| all but `silent` | Greet, so that strands and pieces are wasted on them. Those that serve nothing hold back pages too. |
| `liar`, early | "Done" to the builder at once and "yes" to every poll. A third say "done" to their mates, which sets those mending. |
| `turncoat` | Three parcels to each honest mate, to be taken for a worker. A truthful "no" at every beat until its columns are on disk, and then silence. Never "done". |
| `corrupt` | Full-size fakes, first: flipped bits, real data under another index, unsigned rival headers. |
| `flood` | Polls for a header that nobody holds, samples, mending, manifests and whole bands. Members ask for beats. |
| `victims` | "Yes" from the first moment, beating to the victim's own deadline, and repeated if its link is lossy. |
| `withhold` | A strand mixes all rows, so only those of wholly released data rows go out. Released bands are handed straight to honest custodians. The withheld columns are in the emptiest bands. A short blob is padded to fill the grid. |
| `bad-encoding` | Spends its cells on turning parity columns into other codewords, and delivers those columns as committed. Scattered cells would be caught by their own root, and so never test the fingerprints. |

If the cells that a withholder releases already determine the blob, it sends everything: coded data
adds nothing to them.

## Holes that they found

| Attack | What happened | Fix |
|---|---|---|
| `attack-stale-beats` | **A false "available".** A member that had used up its looks kept tallying the last beating one. Honest beats stopped, as they should, and colluders' did not. | A beating look expires before the honest beats do. |
| `attack-slow-clocks` | **A false "available"** for 1 victim of 13, with clocks up to 2 s off. It polled after honest nodes had dropped the slot. | Nodes answer polls until the chain has moved on far enough to stop the asker. |
| A cut over a look's first answers (a story test, 40 nodes) | **A false "available".** Silence was measured only between answers, so none was seen before the first. | A first answer that ends a silence of the whole link is distrusted. |
| `attack-boycott` | Colluders served all bands but one, everybody eased off, and the builder stopped: 27% on time. | The builder waits for every band. Then all on time in one slot, p99 2,853 ms. |
| `attack-favour`, `attack-incite` | No misses, but p99 3,034 and 2,909 ms on the first version of relaying. | Duties take turns, and are dropped when copies come in. |
| `attack-hush` | That fix in turn: sending a piece straight back stops its relay. p99 2,349 ms against 1,894 for turncoats on the same seed. | An echo of its own parcel does not stop a relay. Then 2,031 ms. |
| A backlog in the victim's socket (a story test, 40 nodes) | **A false "available".** Junk that is costly to check can keep a real node behind with its socket, while its link is not full and its timers run on time. At 150 ms behind, far noes were stale and near colluders still prompt. The simulator cannot show this, for its timers wait in line with the datagrams. | A datagram that has waited over 100 ms counts as an overrun. A shorter backlog still comes out of the 400 ms allowed for a round trip. |
| `attack-drain` | Colluders took all that their mates would lend, which went before the samples of nodes outside the committee. 4% of all honest nodes were on time (`--grid 128`, turncoats that drain). | Only a mate's first 24 pieces go before those samples. Then 3,499 of 3,500 at full scale. |

One nonce for a whole look would have let a colluder whose poll was lost answer all the same. That was
found by reading, and each peer now gets its own.

## Against merit, probes and the incited limit

These gave the adversary three new tricks, which any behaviour can add: *bribes* (a few parcels, to be
served first and asked for help), *draining* (borrow all that mates will lend) and *echoes* (send a parcel
back, so that its relay drops the back of its line, a rule that has since gone: [relaying.md](relaying.md)). None made a member late. Each figure is one simulated
slot on one seed, with 60% malicious and 5% crashed, so differences of a few tens of milliseconds mean little.

| Adversary | Committee's p99, ms | Scale | Protocol at |
|---|---|---|---|
| `turncoat` without bribes (seed 4) | 2,370 | full | 3946ee4 |
| with 3 bribes, as it is now | 2,382 | full | 3946ee4 |
| with 3 bribes and echoes | 2,485 | full | 3946ee4 |
| `favour`, starving a fifth, with a bribe and echoes | 2,511 | full | 03d7880 |
| `attack-drain` | 2,519 | full | 3946ee4 |
| `attack-needle`: inciting 15% of the honest mates, with bribes and echoes | **2,692** | full | 03d7880 |
| the same, draining, and so never saying "no" | 2,405 | full | 3946ee4 |
| `turncoat` without bribes (seed 32, as all but the first three) | 2,291 | grid 128 | 91f2ba8 |
| that works until 700 ms, so that the slot seems easy | 1,832 | grid 128 | 91f2ba8 |
| `favour`, starving half, with echoes | 2,293 | grid 128 | 91f2ba8 |
| `incite`, 15% of the honest mates | 2,272 | grid 128 | 91f2ba8 |
| `incite`, all of them | 2,364 | grid 128 | 91f2ba8 |

Members have their columns by 2.0 s under `attack-needle`, and then wait for the roll call. The row after it suggests
why: the colluders, whom incited relays leave out too, go on truthfully saying "no".

Working early does not pay: it gives away more strands than the spinners' easing off loses. Echoes are no
part of `turncoat`, which must be truthful and then silent. Under `attack-needle` 24 of 3,500 honest nodes, all outside
the committee, did not say "available". Forged source addresses were not tried, as the lab has none. By
reading, they give merit to another or do what an echo does.

`attack-favour` at `--grid 128` passed even when it failed at full scale. So its test measures how long after the
median node the last member has its columns: 1,137 ms before probes, and it must be under 500.

## Checking the rule that counts bands

`tests/threshold.rs` moves deniers one by one into fuller bands, and the exact chance of passing never falls:
packing is the builder's best case, and stays within the budget. The derivation of both rules takes a view to be
independent of the bands withheld, but a builder may know the victim's view and pick the bands that are emptiest *in
it*. A Chernoff bound that allows for this gives at most 1.7e-13 a tally by noes and 7.4e-15 by bands at full scale
(*derived*), and 3.3e-13 in the worst of four networks, against a budget of 4.2e-13. So the 1e-9 stands.

## Wrong guesses

- The first drainers stalled the whole committee, and we took that for a win. They had spent their own allowance, so
  lacked their columns and said "no": false denial by another name. A drainer now never says "no".
- The first `victims` colluders were honest nodes with "no" rewritten to "yes". They stopped beating
  when honest ones did, which hid the first hole above.
- With 13 victims that hole still did not show, because the builder's link served their samples too
  late for them to use up their looks. With one victim it did.
- The first attacks withheld a square barely over half the side. At `--grid 64` it cannot spare one
  victim's samples, so the attacks "failed" without ever reaching the roll call. They now withhold whole
  bands, and the control in each test guards against this.
- `attack-cut-victims` was first tested at `--grid 32`, where its control failed for the same reason. The
  test moved to `--grid 64` with the same scenario, seed and assertions.
