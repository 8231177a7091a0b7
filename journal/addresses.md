# A node names its own address

**Problem.** An echo hashed the two addresses that it travelled between, which kept third parties from [standing in the middle](pushed-noes.md).
So each end had to know exactly how the other saw it. That ruled out a second IP family, a port that is forwarded under another number, and
any change of address. Most validators are meant to be at home, where all three are normal.

## Who says where a node is

| Option | Verdict |
|---|---|
| A vote among peers, as in discv5 | 60% lie, so they win it. |
| Keep every address that many peers name, and try each | A colluder that passes datagrams on is a NAT as far as any test can tell. "40% say X and 60% lie" and "60% say Y and 40% lie" look the same. |
| Send to oneself at the address in question | Many routers do not turn that round, and a colluder will. |
| **The node names it, under its MAC. It has it from its operator, its interface or its router.** | Nobody else has a say, so there is nothing to outvote. |

The first three were reasoned through, and not built. With the fourth the source of a datagram no longer matters, and the hash goes. That also
copes with [a NAT that sends from one port and forwards another](at-home.md). One message, `Hello`, took the place of two.

A node that has a port forwarded by hand, and a router that says nothing, names only its port. A peer then takes the hello's source for the IP
address, but only if the hello says that it was sent to that peer's own address: it has then come with nobody in between. This needs no vote
either. Only when neither of two nodes knows its address does one of them need the word of more peers than can be colluding. Liars can keep such
a pair apart, and no other.

## Moving

Silence assumes that the honest peers which a node counts on can reach it. Before, that was merely likely: a lost echo left one of two knowing the
other. Now the last hello says "I have validated you at this address", and only such peers are witnesses. A move starts that over with everybody.

**A move that the node has not noticed is a hole.** Colluders follow it at once, and the honest speak to its old address. Peers' hints cannot close
it, since liars would give the same hints in every slot. So a node that has no router to ask never passes by silence, and any other asks often.
`moving-victims`, *simulated, grid 64*, where the members move in mid-slot:

| The router tells after | Victims that passed by silence |
|---|---|
| 2 s, as first built | 4 of 5 |
| 160 ms | 0 of 5 |

A router that hangs reopens the hole. That is part of trusting one's link, and such a member never confirms.

**Colluders can refuse to follow.** A mover cannot tell 60% who do not answer from honest peers that cannot reach it, so it does not count them. Its
view is then too thin for silence, for good, and it has only `held` and `counted`. The same colluders can do that to a node that restarts.

| Option | Verdict |
|---|---|
| Count those who have not answered after a few tries | It would keep movers on time. But a node that has moved behind a closed port, which only colluders get through, would then be fooled in every slot. Not built. |
| **Count only those who have answered** | No wrong answer comes first. |

## At full scale

`moving-liars`, *simulated*, 10,000 nodes on measured round trips, three slots. 60% lie about addresses and serve nothing, but say "yes" once they
have their columns. 1% of the honest move in each slot, a tenth never learn their address, and 5% crash.

| Seed | Committee p99 | Committee on time | All honest on time, and their p99 | Wrong answers |
|---|---|---|---|---|
| 314105 | 2,493 ms | 100% | 100%, 3,280 ms | 0 |
| 891751 | 2,410 ms | 100% | 100%, 3,040 ms | 0 |
| 798386 | 2,465 ms | 100% | 100%, 3,086 ms | 0 |

The shares are of steady nodes, which leaves out each mover for the slot or two around its move. Hellos take 10 to 14 KB of a node's uplink in a slot, and 1.1
to 1.5 MB of the busiest one's. All but one of these verdicts are `counted`, so this is not the worst case. That is colluders who also never say "yes", which
leaves only silence. *Simulated, grid 64*, five slots, and every honest node has a router:

| The colluders | Honest nodes on time | Members on time |
|---|---|---|
| follow a mover | 100% | 83 of 83 |
| do not (`addresses = "shun"`, `claims = "never"`) | **98.7%** | 83 of 83 |

Those that miss are the movers, and they add up by 1% in each slot. No member happened to be one. In a longer run, **promise 4 would fail against that adversary.**

## Wrong guesses

- A hello that claimed to have been sent elsewhere was answered, without an echo, so that the sender would at least learn the right address. The
  liars answered that in turn, for ever, and one mover sent 15 MB of hellos in a slot. Such a hello is now dropped.
- A socket on `[::]` seemed to need nothing more. But it sends from whichever address the system prefers, and readers take answers only from the one that they
  asked. In `dual-stack` every such node failed its audit, while every verdict was on time. A node now sends from its `public_ip` if that is its own. The
  scenario then passes, with a committee p99 of 1,460 ms (*real*, 313 processes at grid 16).
- One liar can make a node that does not know its address tell everybody anew. That is rationed to once in two slots, and costs about 1.6 MB (*derived*).

## Hellos go first for a burst only

Any validator can ask for a hello, and the answers had a tenth of every uplink ahead of all data. With two from each colluder to each honest node, on top of `ruthless`, none of 144 members
was on time (simulated, full scale). Hellos now hold up a busy uplink for 20 ms, and then get 0.5% until nothing else waits. That costs a slot 35 ms at most (derived). Where silence is trusted, `Astray` keeps its tenth.

Putting last only the answers to peers that are validated and have not moved would not do. Such a peer may not know *this* node, and holds its cells back until it does. And a colluder can always say that it has moved.
The price is that under this attack an honest stranger's hello waits behind the colluders' until the uplink is free. Without it, `attack-drip-thin-view --grid 64` has the times that it had.
