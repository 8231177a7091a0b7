# Mending: always probe, and ask for stripes

**Decision.** Every node shows four mates what it has, four times a second, and they send what it has missed. A node
that gets much this way asks three times as often. It replaced mending that waited for a sign of trouble.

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
  has the old assertion, with a builder that delivers too late for anybody to mend. Somebody who had not written the
  replacement checked that it is as strict, and that its keepers do say "yes" in time.
- **A healed partition stalled the roll call.** A real run of `faults` had one slot in which only 3% of all nodes said
  "available". A partition had ended 2 s into it. Its nodes had missed the greetings, so they had no mates to mend from,
  and said "no" to the end. With a tenth of the nodes coming back after one second, beside 50% turncoats, only 27% of the
  committee was on time (`partition-heals`, simulated, `--grid 32`). Such a node now asks the mates in its view, and it is 100%.
