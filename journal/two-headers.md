# Two headers: polls draw the rival, and gossip does not carry it

*[Subscriptions](subscriptions.md) have since replaced this.*

## The problem

Silence rests on deniers saying "not yet". A builder can hush them by signing a second header and giving them that blob, while its victim
alone has the first. Something must bring the two headers together before the victim's window passes. We built both ways that we know.

**Drawing, which we kept.** A witness answers a poll about another header with its own. A window passes only if enough polls can have
drawn such an answer. That costs a node outside the committee 900 to 1,600 polls in a hostile slot, and several of the breaks that we have found
in the window were about when a poll can have had its answer. So we tried to do without.

**Gossip,** in 896e888, which the next commit reverts. The idea was that steady polls carry the signed header, and that a node which has
seen two passes both on for good. That is not enough, because a lone victim's header spreads only if those who learn of it are polling
already. It took these rules to make an argument that we believed:

1. Every poll of a witness carries the header, and a node that has none adopts it. Any node answers with a receipt.
2. Every node, listening or not, shows its header once to about 70 witnesses, of whom one is all but surely honest. It waits until all
   know of the slot, so that the builder cannot spend the showing early, and goes on until it has seen enough of those polls leave.
3. A window counts only from 1 s after that.
4. A node that has seen two headers sends both to each of its listeners once in a window, for good.
5. A node whose downlink was full at any time in the slot may have missed the header, so it speaks for good too.
6. A witness also begins to speak 1.1 s after it has seen a header. See *A late announcement* below.

In return the limit depends only on the share of the window for which the link worked. All the accounting of drawn answers goes, and so do
noes in answer to polls. But the limit now assumes that other honest nodes relay a header to every denier within 1 s, signature checks
included, and that no denier forgets it. A listener can see neither. The change adds 412 lines and removes 197.

## Honest slots

*Simulated at full scale,* one slot of each scenario's own seed, on the same base. Gossip is without rule 6 here, and took one receipt as
proof that its whole showing had left. Each cell has the committee's p99 in ms; all honest nodes' p99, or their share on time; and the
datagrams that an honest node sends by the deadline.

| | Drawing | Gossip |
|---|---|---|
| `calm` | 1,082; 1,418; 1,314 | 1,088; 1,418; 1,417 |
| `hostile-worst` | 2,842; 3,595; 10,687 | 2,733; 3,399; 9,912 |
| `hostile-boycott` | 2,906; 3,670; 7,581 | 2,707; 3,422; 5,961 |
| `rough` | 2,626; 3,534; 8,577 | 2,624; 3,384; 5,916 |
| `crowded-liar` | 3,208; **55.6%**; 6,171 | 3,324; **89.7%**; 5,154 |

So far gossip is ahead. Some of that is its timetable: members' witnesses speak from 1,900 ms and not 2,050, and other nodes have a
window of 600 ms and not 800. It is behind in `deny-silent`, with 87.6% of all nodes on time against 99.9% (*scaled down,* `--grid 64`).

## A late announcement

A node that is told of a slot late cannot know that its witnesses have begun to speak. With drawing it needs no such knowledge, since its
polls draw noes as well as rivals. Gossip has given that up, and bringing it back would bring back the accounting. Its only other common
reference is the header itself, which is rule 6. The listener must then wait for the showing, the spreading and that delay in turn. So the
delay must be so short that in a hostile slot every node is still waiting for its columns, and says so to all its listeners.

*Simulated and scaled down,* at `--grid 128`:

| | `late-notice`: committee on time | `hostile-worst`: polls, answers and noes from another node | All its datagrams |
|---|---|---|---|
| Drawing | 100%, p99 2,659 | 1,473 | 6,277 |
| Gossip without rule 6 | **24%** | 647 | 5,412 |
| Rule 6 at 1.5 s | **88%** | 1,059 | 5,819 |
| Rule 6 at 1.1 s | 100%, p99 3,310 | **1,891** | 6,658 |

The one form that keeps the committee on time sends more than drawing does. Columns come later at full scale, so we expect worse there,
but did not run it. Its p99s in `hostile-worst` stay ahead: 2,619 and 3,364, against 2,767 and 3,592.

## Attacks

*Simulated and scaled down,* at `--grid 128` or 64. **Neither way was fooled.** In the table the victim alone has its header, every other
band has a second blob, and 60% collude. It gives the time in ms at which the victim said "unavailable". A member's window could have
passed at about 2,500. Gossip is without rule 6.

| The builder's choice | Drawing | Gossip |
|---|---|---|
| Both headers at once, and a member as victim | 1,957 | 132 |
| The same, with a victim outside the committee | 2,522 | 63 |
| The second header at 1,900 | 2,084 | 1,992 |
| The victim's header at 2,000 | 2,054 | 2,060 |
| Both at 1,900 | 2,107 | 2,048 |
| Deniers flooded until 1,500, and the second header at 1,700 (`attack-late-decoy`) | 1,960 | 1,772 |
| The victim's header at 2,000, and deniers flooded from 1,900 on | 2,054 | 2,060 |
| The victim's header at 2,000, and its link stalled for 350 ms | 2,377 | 2,378 |
| The victim's link stalled until 1,900 | 1,971 | 1,915 |
| The victim deaf to honest nodes of other regions until 1,900 | 1,947 | 116 |

Both also passed `attack-decoy`, `attack-equivocation` and `attack-slow-clocks` (gossip without rule 6, and the last with it at 1.5 s too).
Gossip passed `forged`; drawing's run of it was cut short. With a forged header in every poll of `attack-poll-storm`, gossip kept the committee's
p99 at 2,618, since a peer gets two signature checks in a slot. Under gossip any second header voids the slot for everybody, and each honest node
then sends both 2,500 times a second. Under drawing most nodes rightly call the second blob available.

These runs show that the mechanisms work, and little about a chance of 1e-9: each is one trial, and one answer saves the victim. In the
row with the 350 ms stall the victim is not fooled even with the roll call skipped, so the rows with a late header prove least, and we did not keep that
scenario. Drawing has also been through a million seeded histories. Gossip has not, and merely writing it down showed two holes in our first build: one
receipt vouched for a showing that a 30 ms burst of loss could have taken, and a flood before a witness's own start did not count.

## The choice

Neither gave a wrong answer. Next comes the committee on time, which gossip loses in `late-notice` unless it has rule 6. With rule 6 it has more
rules, more assumptions about other nodes and more datagrams, and is ahead only in the last two targets. So drawing stays.

We had guessed that gossip would at least be simpler. But it too must know which polls have left, and when.

If a chain could promise to announce slots on time, or a late node could do without silence, rule 6 would not be needed. Gossip would
then be worth another look, above all on crowded hosts.
