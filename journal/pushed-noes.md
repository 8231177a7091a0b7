# The roll call: noes are pushed, yeses are pulled

*Replaced by [a verdict on three grounds](three-grounds.md), which keeps the pushed noes and little else.*

**Decision.** A custodian that lacks its columns goes round the listeners and says "not yet", unasked. A listener polls only for
yeses. It passes on a count of yeses, or on a window of time with few noes. This replaced [the first roll call](roll-call.md), with its
looks, beats, trickle, jam and allowance.

Figures are simulated at full scale, one slot and one seed, unless they say otherwise.

## The problem

The first roll call asked for its noes. That had four consequences, and the last three were found by outside reviews.

- **Whoever kept the question from arriving had silenced the answer.** Colluders with 100 Mbit/s uplinks drowned the deniers, and
  fooled every victim.
- **It counted noes against those who answered.** With 60% silent, 4% of false deniers stalled the chain.
- **Only the committee got what it needed.** On real machines 96% of the honest nodes never said "available" in a hostile slot.
- It was most of a slot's packets, and had 48 tuning numbers.

## What any design has to do

Sixty percent of the validators can say "yes" to anything, and in an honest slot the same 60% can say nothing. So in a hostile slot the
only evidence is the *absence* of noes. That takes four things, and most of the work was finding one mechanism for all of them:

1. Noes must come though the denier hears nothing.
2. A truthful "no" must stop counting, though its sender never takes it back.
3. The listener must know that its link worked while it heard nothing.
4. A denier that was given *another* blob has nothing to deny, and must still be heard.

A denier that goes round its listeners in a secret order meets the first two at once. In any window, a known share of the deniers is
heard, so a "no" needs no lifetime and no pairing. Steady polls meet the other two: their answers show that the link works, and a
holder of another blob answers with its header.

## Options

| Design | What happened |
|---|---|
| Noes that carry their own expiry | Not built. The sender chooses the expiry, so a turncoat takes the longest. And a window is measured in answers, which only come once the data is out, so a long "no" would need a long wait after that. |
| Statuses only, with no polls: everybody goes round saying "yes" or "no" | Not built. Against equivocation the yeses can never stop. That is 8 million packets in a healthy slot (derived). |
| Other nodes listen only to the committee's noes | Written, and **broken on paper** by an independent review before it ran. The 160 honest members are named 8 s early. Take them down, which is within the 5% that may be, and every other node can be fooled. `attack-absent-committee` keeps it out. |
| **A.** Other nodes listen to all custodians, and begin as soon as the slot looks lean (30cbf17) | The fastest for them, but it collapses on shared hosts. |
| **B.** The same, but they first wait for the committee to pass, and count its yeses if most answer | Kept. |

| | A | B |
|---|---|---|
| `hostile-liar`: committee p99, all honest nodes' p99, packets | 2,412 and 3,312 ms, 34 million | 2,362 and 3,276 ms, 33 million |
| `hostile-turncoat` | 2,535 and 3,215 ms, 36 million | 2,511 and 3,389 ms, 33 million |
| `crowded-liar`: committee and all honest nodes on time | 2% and 0% | 100% and 96% |

B's figures also have the [later work on congestion](asking-under-congestion.md), which A never got. The change from A to B alone took the
crowded committee from 2% to 93%, together with the slower start below. Packets include about 4.8 million of the lab's audit.

A count of the committee is safe where its silence is not, because it needs more yeses than the colluders have seats. An honest member
that is down says no "yes" either.

**The pace for members.** Every custodian speaks to every member, so what a member hears per second sets both the length of a window
and the load on its host.

| Members hear | `hostile-turncoat`, committee p99 | `crowded-liar`, columns on disk, p50 and p99 |
|---|---|---|
| 6,000 a second from the start | 2,536 ms | 2,343 and 2,829 ms |
| 4,000 | 2,659 (with a second change that cost 55) | 2,253 and 2,507 |
| 3,000 | 2,640 | 2,113 and 2,344 |
| 1,500, and 6,000 from 1.95 s (100b2a2) | 2,591 (with that second change) | 2,182 and 2,419 |
| 2,000, and 6,000 from 1.95 s | 2,511 | 2,115 and 2,346 |
| **2,000, and 8,000 from 1.95 s** | 2,510 | 2,117 and 2,399 |
| 2,000, and 8,000 from 2.1 s | 2,497 | not noted |

A slower start costs wherever the data is out early and many keep quiet: 100 ms in `rough`, and 150 in `deny-silent`, for the last row.

8,000 is for false deniers. At 6,000 a lap is 1.67 s, which is longer than the time between the data and the verdict, so a denier gained by
saving its one "not yet" for that time. `deny-silent` then failed on its own seed, with 98.4% on time, and took 3,332 and 3,419 ms on two
others. Raising the cap on the noes would have passed it too, at the cost of a margin of safety. At 8,000 it takes 2,824 to 2,912 ms on four.

**How much loss to allow for.** A listener cannot tell 6% of false deniers among silent colluders from real deniers on a link that
loses 60%. The first design survived any even loss and 2% of false deniers. This one counts against the validators and not the answers,
allows for 35% of loss in its bound, and slows its clock when under a third of its polls are answered. Between the two lies a gap, at
about half of all packets lost, where the bound would not hold. A cap on the noes, at 40% of what deniers would send, closes it with over
four deviations to spare (derived). `attack-lossy-victims` fools nobody at a loss of 33% or of 60%.

**The view is checked, not assumed.** A node counts on only as many honest peers as it knows validators beyond `colluders_max`. Two
reviews argued for keeping the old assumption that it knows 70% of them, because colluders who never show an address can now stall a
network that assumes 60%. They are right about that. But a node that has heard only from 40% cannot tell which 40% they are, so this is
the conflict between promises 1 and 4 again, and we keep promise 1. It costs `rough`, whose views hold 75%: its windows are three times
as long. At `colluders_max` = 0.34 a third can hide and stall nothing.

## Wrong guesses

- We expected a faster pace to shorten the slot in proportion. It does not: against turncoats the wait is for the slowest 3% of the
  *colluders* to get their columns, since they are served last and say "not yet" until then.
- A second "no" within a lap was ignored, to keep liars from counting in every window. The review showed that a deep queue delays one
  lap's noes so that the next lap's are ignored. Now only a "no" that came over a clear link starts that timer (`attack-queued-noes`).
- Nonces did not expire, so colluders could have saved up answers and spent them during a cut. Only prompt answers buy time now.
- Polls of nodes outside the committee waited behind their own distributing. One node in ten then fell behind, started its window
  again, and took 3.6 s. Polls are small, and go first now.
- We meant the yes of a healthy slot to be pushed too, to a secret share of the listeners. Pulling 70 from the committee turned out
  to cost about as much, and needs no pairwise lots.

## Left alone

- Forged headers are about 200 ms of `hostile-worst`. Each of 6,000 colluders can waste one signature check at a member, just as it is about
  to pass. The bound needs only the headers that come *within the passing window*, so the rest could go unchecked. That is a change to the
  safety argument, and it has not been built or attacked.
- Other nodes take 3.3 s in a hostile slot, and not the 3.1 that we aimed for. They wait for the committee, then poll for a round trip, and
  then listen for a window. Design A overlaps those, and cannot share a host.
- A turncoat that saves its one "not yet" for every member until its last truthful moment costs about 180 ms (`attack-last-word`).
  Ignoring a "no" that is out of turn would need clocks that agree, and safety should not.
- A node that overstates its downlink fivefold can be flooded without noticing, and then be fooled.
- Deniers that hold a rival header, and are flooded on a port that their process does not read, are not heard.

## An independent check

Somebody who wrote none of this checked the derivation against the code, and redid its arithmetic. The counts of deniers (1,340 and 880),
the Chernoff bound, the packing of bands and the division of the error held. No way was found through a restart, a late join, failed
columns, a change of the validator set, equivocation or a sample from a row. Three things did not hold, and are fixed.

| Hole | How it was shown | The fix, and its price |
|---|---|---|
| **Cuts in step with the lap.** A window summed pieces of exposure, and a denier keeps its order, so pieces that lie a lap apart heard the same deniers. | `attack-cut-in-step` fooled 3 of 8 victims (simulated, 2,000 validators, grid 64). A flood that the victim noticed did the same in a story. The best such attack works at least four times in five from 1,000 to 5,000 validators, and up to once in 2,500 at 10,000 (derived, for members that hear 8,000 a second). | A window is gathered within one lap. With 65% silent or down, the committee's p99 rose from 2,414 to 2,563 ms with 260 validators, where one verdict in 200 now missed, and from 1,871 to 2,171 with 600 (simulated, grid 64, three slots). `hostile-liar` took 2,370 ms at full scale. |
| **A colluder could stand between two validators.** It gave a newcomer its own address for a peer, and passed on the challenges and echoes. Both then sent everything through it, so the newcomer had a full view and heard no noes. | The story `a_third_party_that_passes_on_challenges_does_not_come_between_two_validators` failed. | An echo binds both addresses. A node must now know its public address. Binding only the sender's was our first idea, but a node that was wrong about its own would then count on peers that do not speak to it. |
| **A view that grew after the bands were known.** Colluders could introduce a victim to the honest custodians of just the bands that were served. | A victim that knew half of the honest nodes would count on 962 deniers and know 796 (derived, 10,000 validators), so even a count could pass. | The witnesses are those known when the slot is announced. A new node may wait one slot longer. |

Two assumptions were missing from the list, and are there now: the committee is a uniform draw, and a thin view holds no more than its
share of the nodes that are down. Without the second, a view that lacks 30% of the honest could count on 815 deniers and not 880.

A network of under about 600 validators needs windows of more than 0.85 laps. Those must be 85% unbroken, and the rule takes the breaks to
lie where they hide the most. A fresh order in each lap would need no such limit, but would let a liar count twice in a lap.
