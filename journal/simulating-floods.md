# Floods, squatters and bursts in the lab

**Problem.** An outside review broke promises 1, 4 and 5 with attacks that the lab could not express: junk that is
costly to check, floods at the builder, requests from a second port, and pages made by the attacker. The largest,
`drowned-deniers`, is 600 Gbit/s for 12 s, which is 600 million packets where a hostile slot has 40 million.

## How a flood is simulated

| Option | Why not, or why |
|---|---|
| Every attacker sends every packet, as before | Each costs a turn at its sender, a mailbox and a heap at its target, though five in six are then dropped. It had only ever been run scaled down, and on paper it takes over ten minutes at full scale. |
| Lower the target's link rate | Free, and wrong: the node would see a quiet link. Whether a node notices that it is being drowned is part of what is tested. |
| **A Poisson stream made at the target's downlink** | Thousands of independent senders add up to one. Packets that fit the queue are made and handled like any other. While the queue is full the stream skips ahead, which is exact because it has no memory. |

`drowned-deniers` took 188 s on 8 cores that way, of which the slot was 96 s and the doomed rebuild the rest. The junk takes
nothing from the attackers' uplinks, which favours them. It bypasses `racks`, which does not: a flood at a neighbour on the same
interface is not simulated. A devnet's attackers really send their junk, after their other messages. With 30 of them and
two targets, each target received 34 MB in 12 s, as 22.5 Mbit/s should give (*real*, 100 processes).

A machine has one socket, so a **second port** is named inside the remote address (`adversary/ports.rs`). That needed no change
to the protocol's interface, and the same squatter runs in both drivers.

## The attacks, against the protocol that they were found in

An attack that fails proves nothing unless it could have worked. So each was first run against the old protocol, at commit
c3bba30. All are *simulated at full scale*, with the measured world, 60% colluding and 5% crashed, one slot unless it says two.

| Scenario | Here | The review's own code |
|---|---|---|
| `hostile-liar`, for comparison | p99 2,338 ms | |
| `attack-deniers-forged` | **20 of 20 victims fooled** | the same |
| `drowned-deniers` | **20 of 20 victims fooled** | 3 of 3, scaled down |
| `attack-members-forged` | all ten miss | the same |
| `attack-builder-greetings`, `flooded-builder` | 0% on time | the same |
| `attack-builder-recall` | p99 2,637 ms | 3,313 ms |
| `attack-guest-squat`, two slots | 64 of 64 reads fail, and so does the audit | over half of the reads, and the audit |
| `attack-page-burst` | 50% on time | 50 to 68% |
| `attack-page-burst-asks` | 5% on time | 0 to 19% |
| `attack-page-burst-boycott` | 34% on time | 52% |
| `attack-poll-storm` | p99 2,924 ms, and 79% of the others miss | 2,944 ms, and 80% |
| `attack-induced-jam`, two slots | p99 3,223 ms, and 65% of all honest verdicts miss | a third miss in the second slot |
| `attack-band-bulk` | 55% on time | 62% |
| `drowned-bands` | 13% on time | |
| `hostile-boycott` | 55% on time | p99 3,417 to 3,603 ms |

`attack-builder-recall` is weaker here because its colluders greet every 100 ms, where the review's answered the builder's
question 40 times. `hostile-boycott` is stronger because `boycott` now starves the *weakest* bands, and not random ones.

**A wrong guess.** We expected `--grid 32` to do as a smoke test. There `drowned-bands`, `flooded-builder` and
`attack-poll-storm` all pass on the old protocol: a flood's total shrinks with the attackers, and its target's processor does not.

## What is costly, now that there are no credentials

No datagram from a stranger costs a signature check any more. The dearest are those that are owed an answer: a reader's request with a
wrong cookie, and a challenge under the attacker's own key. But 2,000 flooded deniers would send two billion answers, each a packet to
simulate. So a flood has at most two million such datagrams a second at full scale, and the rest are the smallest whose MAC must be
checked. That is two thirds of a flood at the builder or at ten members, and 1% of `flooded-deniers`, which takes 376 s and 8 GB.

We never tried floods or cuts that keep step with the roll call's lap, since `drown` has one span in a slot. A later review did, and
fooled victims with them.

**A flood that still fools.** With the victims' links cut to a fifth of the rate that they were told, 16 copies of each "yes" and some junk
fooled 16 of 16 at full scale. With 4 copies it fooled none of 4 (`--grid 128`). The listener cannot tell that from a sound link with a
flood of half its rate, which it must survive. A lead that we did not try: judge "full" by the fastest pair of back-to-back datagrams seen
lately, since nobody can send through a bottleneck faster than it goes. [The table below](#what-a-flood-costs) has
the price of each flood that remains.

## What a flood costs

These runs were simulated at full scale at 6963dec, with 60% colluding, 5% crashed and downlinks of 50 Mbit/s. The costs grow in step with the downlinks, and
[a later attack](attacks-by-running.md) tried 250 Mbit/s. [A secret committee](secret-committee.md) would not help, since a member shows itself by fetching the blob.

| Target | The attacker sends | What happens |
|---|---|---|
| **The committee's honest members**, who are named 8 s early | 5.4 Gbit/s for 4 s | All say "available". |
| | **6.6 Gbit/s for 4 s** | **None does, so the slot is lost.** |
| | 1.3 Gbit/s of evenly paced, empty datagrams (derived) | A node cannot know its link's framing, so it takes the link for full. That loses a slot which only silence could pass. |
| Any two members | 0.1 Gbit/s (derived) | They miss, which is over 1% of the honest committee. |
| The honest custodians of the weakest column bands | 12 Gbit/s at 3 bands | Everybody else rebuilds those samples from rows. |
| | 72 Gbit/s at 16 bands | 14% of the other members miss too. |
| The builder | 3 Gbit/s of bulk | Nothing: it needs to hear nobody. Small datagrams [once lost slots](bugs/admitted-5.md) on real machines. |
| The deniers of a withheld blob | 600 Gbit/s, at the port that they read | Nobody is fooled. Their uplinks stay free, and they speak to all their listeners. |
