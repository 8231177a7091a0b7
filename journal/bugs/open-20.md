# open-20: a Nitro node stalls on an old payload that its gateway lacks

**Showed.** A poster can name any payload of any relayed slot, and the contract calls that valid. A gateway that lacks the bytes, and whose sources do, says "not now", so its Nitro node stalls until it gets them.

**No design avoids it,** as long as a batch's bytes are not on Ethereum.

1. A Nitro node has three outcomes for a batch: its bytes, "empty", or an error after which it asks again (`ParseSequencerMessage` in `nitro` b72783f5). It cannot pass a batch and come back to it.
2. Take any rule of validity, and any batch that is valid by it and longer than all that Ethereum holds of it. One exists, or the design stores nothing. Its bytes may be random.
3. Take two gateways that see the same Ethereum. One has the bytes. The other can reach no copy, because it is new, or was away for longer than custody lasts, and has no source with them.
4. The first must give the bytes, and the prover's contract takes the batch. A rule of validity is a function of Ethereum's state, so it cannot differ for the second.
5. The second cannot give the bytes, since it has only a hash of them. If it says "empty", its node forks from the first one's and from the prover, which is a wrong answer. Only the stall remains.

So every design needs a source of each valid batch. What a design can change is how many other payloads that source must keep in case they are posted, which here is all since the first term of any listed contract. These would narrow that, and none ends the stall:

| Option | Why not |
|---|---|
| A limit on a certificate's age | The prover passes only the certificate, so the verdict would depend on when it is asked, and a posted batch would turn invalid. A poster could also still name a young payload that a gateway missed. |
| The poster registers each certificate with the validator contract, soon after its root's relay | That gives a limit on age that never changes. It costs a transaction and a second wait for finality for each batch, and a key in the gateway. A gateway that lacks a registered payload stalls as before. |
| Only payloads of the chain's namespace are valid | The signed listing has no namespace, and a hostile poster can fill it too. It saves disk only. |

An earlier version of this file said that no dispute can know a batch's age. The second option shows that one can, and that this does not help.

**Test.** `a_node_gets_past_a_valid_batch_that_its_archive_lacks`, which is marked.

**Found by.** The project's own review.

## An independent check

**The proof holds for less than the bug.** It shows that a node stalls if its gateway can reach no copy of a valid batch. That is a limit. It does not show that a poster must be able to choose an old payload which the chain never used. That part stays a bug.

| Attack | Result |
|---|---|
| A fourth outcome in Nitro | None. In b72783f5 a failure is returned, and a missing payload counts as empty. |
| Let the second gateway challenge the batch on Ethereum, which empties it for all unless the bytes are posted | Steps 4 and 5 overlook that a gateway can write to Ethereum. But the right to challenge must end, or no batch is ever final, and a gateway that starts later stalls as before. The proof survives. |
| Take a chain that keeps every batch of its own, and whose gateway has an hour's gap, in which the chain posted nothing | Today a poster can have a root of that hour relayed, and stall the chain with it in any later year. With the table's second option it cannot. Step 3 does not cover this gateway, which lacks nothing that any design needs. |
| "A poster could also still name a young payload that a gateway missed" | That stalls nobody. A young payload is in custody, so a gateway can fetch it. |
| Take a new chain and a new gateway | Its contract takes every slot of its first term, which began at least half an hour ago and perhaps a day. So it has such a gap from the start, unless it has an older source. A first slot in the contract would close that one. |

So the second option changes more than the disk, and that alone is up to 240 GB a day with full blobs (derived). It was rejected for its price, which is no proof.
The marked test shows only the limit, since its gateway has no bytes at all.

One stall has no source in any archive. Five sixths of an unexpired term's weight can sign a root for bytes that do not exist ([open-11](open-11.md)), and the validator contract never drops the contract that took it.
