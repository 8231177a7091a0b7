# Mending: always probe, and ask for stripes

**Decision.** Every node shows four mates what it has, four times a second, and they send what it has missed. A node
that gets much this way asks three times as often. It replaced mending that waited for a sign of trouble.

*The greetings, and with them the special cases for a node that missed them, have since gone
([who sets the effort](who-sets-the-effort.md)).*

*Some of these rules have since [been removed](deletions.md).*

## The problem

In `attack-favour`, colluders relay to all their mates but the committee. An honest relay in a later round has then
seen the piece, and keeps quiet, so a member gets only the pieces whose *first* relay was honest: about a third. At
full scale members rebuilt their columns at 4.2 s or never. Their own truthful noes then failed everybody's roll call,
and **nobody was on time**. It broke promise 4, and it passed at `--grid 64`, where a band needs 64 pieces and not 512.

We guessed that a member's requests to mend were waiting behind its own poll of everybody. They may have been, but
reading the code showed a plainer fault: the member hardly asked. It mended only if its flow had stopped, or if mates
said "done". A thin flow does not stop, and it looks just like a lean slot. By the time that honest mates were done it
lacked 300 pieces, and a request got 32 of them, at random, overlapping with the other answers.

## Options

| Option | |
|---|---|
| Relays send to committee members even when they keep quiet | Not built. It costs 0.36 MB a node (derived), and the attack works as well against any tenth of the honest nodes, whose noes are enough. |
| A starved node subscribes to its mates' suppressed pieces | Not built. Every liar would subscribe, and treble the relaying (derived). |
| Mates announce their progress | Not built. It is a claim, and liars would set everybody mending. |
| **Probe: the request is the test** | An answer is a piece, so it cannot be faked, and in a normal slot there is next to nothing to send. |

Simulated, full scale, one slot:

| | Members' columns, median | Committee p99 | Mean upload for mending |
|---|---|---|---|
| `attack-favour`, before (c934f87) | 4.2 s or never | nobody on time | 38 kB |
| `attack-favour`, probing (c620973) | 2,013 ms | 2,260 ms | 164 kB |
| `hostile-turncoat`, probing | | no change | 17 to 26 kB |

A probe gets only pieces that the mate has had for 330 ms, since newer ones may be on their way. At 180 ms it cost
59 kB and gained nothing (2,371 against 2,370 ms). Each of the four mates is asked for a different stripe of the
strands, by setting the other stripes' bits, so their answers never overlap.

## What else it changed

- **Relays can be careless.** With a backstop that works, a relay may cut its
  line short when it is incited, and stop 60 ms after its band is done and not 150 ([relaying.md](relaying.md)).
- **An attack stopped being one.** `attack-doomed-keepers` gives each band to one honest node that is about to crash,
  and its test asserted that nobody says "available". After this change 6 nodes of 250 did, and we took it for a safety
  bug. It was not: mates had found the keeper's pieces by probing, all 219 had rebuilt their columns, and the blob was
  read back after the keepers had gone. So that scenario is now judged by the `retrievable` check. `attack-late-keepers`
  has the old assertion, with a builder that delivers too late for anybody to mend. An independent
  review checked that it is as strict, and that its keepers do say "yes" in time.
- **A healed partition stalled the roll call.** A real run of `faults` had one slot in which only 3% of all nodes said
  "available". A partition had ended 2 s into it. Its nodes had missed the greetings, so they had no mates to mend from,
  and said "no" to the end. With a tenth of the nodes coming back after one second, beside 50% turncoats, only 27% of the
  committee was on time (`partition-heals`, simulated, `--grid 32`). Such a node now asks the mates in its view, and it is 100%.

## Those who come back in a crowd

**The problem.** In slot 11 of `tools/promise-check/local.toml`, 8% of the nodes come back from a partition after one
second. On the devnet members then heard "10 noes against 0 allowed", and 21 to 30 of 35 were on time. The simulator had all 35.

We first blamed the full disks, of which there happen to be ten, and then the load. It was neither. Ten of the nodes that were cut
off shared one band, so each was greeted by nine mates. That is a quarter of the band, which was the very test by which a node
decided that it had *not* been cut off. So they asked only each other for pieces, to the end of the slot. Their manifests had come at 1.3 s.
The simulator's stand-in keys deal the bands differently. Given such a crowd, it fails in the same way.

| Option | |
|---|---|
| A higher bar than a quarter | Not built. With 65% silent or down, only a third greet a node that is well. And any bar leaves a crowd that is just over it. |
| Always ask absent mates too | Not built. Among silent nodes it wastes probes in every slot, and relays would still not know of the node. |
| Take the builder's reply as the sign of a working link | Not built. It misses a cut that begins just after that reply. |
| **A node that has had nothing, or is starved, greets its absent mates again, four times a second** | The replies show it whom to ask, and its greetings put it on the relays' lists. A node that is fed sends none. |

| | Before (c9ae0be) | After |
|---|---|---|
| *Simulated, scaled down:* 320 nodes, 30% liars, a fifth come back; six seeds | | a draft of fe41919 |
| The last of them has its columns | never, in all six | 1,664 to 1,960 ms |
| Members on time | 61 of 251 | all 251 |
| *Real, scaled down:* slot 11, one machine, 12 cores, no clients; one run | | 2be8c4b |
| The last of them has its columns | never, for those ten | 1,956 ms |
| Members on time | 29 of 35 | all 35, p99 2,055 ms |
| *Simulated, full scale:* committee p99, one slot | | 2be8c4b |
| `hostile-liar` | 2,308 ms | 2,308 ms |
| `hostile-turncoat` | 2,407 ms | 2,381 ms |

**Both real runs failed `decided`,** in the slots whose blob is withheld: 4 verdicts before and 16 after became durable late,
at up to 4.17 s. The hypervisor kept a half and two thirds of the processors' time from them, and they lagged by up to 1.1 and 2.4 s.
With the clients of `run-local`, on 8 cores and before the change, slot 11 also missed because members lagged too much to
trust any answer. This change does nothing for that.
