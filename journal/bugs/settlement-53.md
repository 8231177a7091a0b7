# settlement-53: a proposer's two blocks give one Nitro batch two verdicts

**Showed.** Two blocks had the same parent, the same time and the same batch, whose certificate quoted that parent. Only one also had the batch's root. A gateway gave the batch from the one and called it invalid from the other, and the bridge's accumulators were the same in both (real, on `anvil`).
Nitro's inbox reader finds a reorganisation only by those accumulators, and by default reads the latest block (`arbnode/inbox_reader.go` in `nitro` b72783f5). So a node that saw the losing block would keep its reading, and fork for good. That part is by reading.

It takes a poster with one Ethereum proposer that signs two blocks, and is slashed for it. Without that, a message's head differs, since it has its block's time. By reading, 4bc85499 has the bug too.

**Cause.** A verdict was lasting only on the chain of the batch's block, and was given before that chain was final.

**Fix.** A batch is given at once only if a final block shows its certificate as valid, as it does for every stored batch. Any other verdict waits until the batch's block is final, and the contract must repeat it in a state that descends from the final block.

**Rejected,** by reading:

- To take the anchor from the root's own block only makes the attack need a deeper reorganisation.
- To wait only if the anchor is a recent block's hash. It can be that of a block which the gateway's node never sees.
- Nitro's `read-mode = "finalized"` is not its default, and would delay every batch.

**Cost.** A stored batch takes 3 requests in place of 2, and an invalid one 4, with up to 2 more at a node without old state. An invalid batch holds its chain's nodes up until it is final, 13 to 19 minutes, which a poster could also do by not posting. A node that lacks the final block's state has stored batches wait as well.

**Test.** `a_proposer_with_two_blocks` in the case `nitro_pool`, and `tests/nitro`.

**Found by.** A tester, on real processes.
