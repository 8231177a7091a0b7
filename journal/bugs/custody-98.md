# custody-98: nodes are sure that a slot had no blob, while all who keep it are away

**Shows.** The chain has not accepted a blob. Most validators never had it, or have gone back to folders from before it, and all who keep it are down. The others say 200 with
`unsure_slots` at 0 (in virtual time). If the keepers' disks are then destroyed before they have come back, the blob is gone. This is what remains of [custody-94](custody-94.md).

**It is a limit.** These are the assumptions:

1. A rejected slot need not have had a blob, and the chain's decision does not say whether it had one. A builder need not be up or honest.
2. A node knows only its folder, its client's inputs and its peers' datagrams. A folder may be an old copy, and nothing on a host shows that.
3. A validator may stay down for the whole hour.

Take any design, and any signal by which it tells an operator that no blob rests on a stopped validator's disk alone. Let `K` be the validators that are down.

- In history A the builder sends nothing, and the chain rejects the slot. `K` stop, and the others go back to folders from before the slot.
- In history B the builder gives a blob to `K` alone, of whom a member says "available". The chain rejects the slot. `K` stop before anything that they send about it has arrived, and the others do as in A.

Every node outside `K` has the same folder and the same inputs in both. So it gives the signal in both, or in neither. If in both, the operator destroys the only copies in B. If in neither, one stopped validator and
one empty slot withhold the signal for an hour, and a network in which some validator is always down never gives it. The restored folders are not needed for this. They only show that an honest builder can be enough.

So a design can only choose for which `K` it withholds the signal. In a network of one or two bands, ours does so unless those who would know outweigh `K`, by heads and by stake, or have most of the stake while `K` has at most 5%.
A first few stand for all if four fifths of them answer and most would know. In a larger network one validator that would know is enough, since 60% may be silent for good.

**What can be lost.** Only a blob that the chain has not accepted, and only if every disk that has it is destroyed while its node is out of reach. No put rests on such a blob. An accepted one is always waited for, or counted as lost.
The manual replaces disks only while the operator's other nodes are up, and a small network [asks a keeper again when it is back](custody-93.md).

**Test.** `restored_folders_are_unsure_while_the_last_keeper_is_away` must fail.

**Found by.** The author of the rule, by reading.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands only as a trade-off.** No signal is both never wrong and given while a validator is out of reach. But no promise demands the second.
A node could count a rejected slot as unsure until every validator has answered for it. That is never wrong, and since `unsure_slots` does not hold up `/health`, it costs only the permission to replace a disk while a validator is away.
It would be of no use in a large network, where one always is, so there the limit is real.

The marked test lies outside. It has four validators, and that rule passes it. A node already withholds the signal for one keeper in twenty.
Assumption 2 is also too strong since [the fence](../fence.md), by which a node knows that a slot was given to another folder.
