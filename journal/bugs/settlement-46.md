# settlement-46: a gateway with a new data folder misjudges an unlisted contract's Nitro batches

**Showed.** With a new `contract` beside `earlier = []`, a gateway that has no note of the old contract calls that one's batches invalid (simulated). By reading, it also calls a batch of the new contract valid that was posted, and was invalid, in the old one's time.

**Cause.** [settlement-32](settlement-32.md) and [settlement-39](settlement-39.md) find such a mistake by the notes in `data_dir/nitro-contracts`. Without them the gateway has only its configuration.

**Narrowed.** If the Ethereum node shows that the configured contract did not exist at a batch's block, and another may have taken its root, the answer is "not now" whatever the list says. A poster cannot use that to stall nodes, since it cannot post into the blocks before a deployment. It costs one more call for each invalid batch.

**It stayed open** for the batches after the new contract's deployment, and if the node has dropped the block's state. For the first, a chain that used another contract looks just like one whose poster has deployed a copy and posted its certificate, which must count as empty. These were rejected by reading:

- A search of the logs for the deployment needs no old state. But providers limit its range, and a node that has dropped its logs would let a poster stall it.
- Notes in the archive would outlast a lost `data_dir`, but a new follower with its own archive would still have none.
- To doubt every list lets any poster stall all nodes, which is what `earlier = []` is there to end.
- None of Nitro's calls names the contract that judged a block, as in [open-2](open-2.md).

**Fix.** [One call now decides](../nitro-validator.md). No gateway has a list or notes. The validator contract has the list, reads the prover's contract by itself, and creates each later one. Only a chain that replaced a contract before it had a validator must say so, once, and the command refuses to guess.

**Test.** `a_chain_that_changed_contracts` in the case `nitro_pool`, where a gateway that has served none of three contracts reads each one's batches, and one that was posted too early. `tests/nitro` upgrades such a chain by the guide.

**Found by.** An independent check of the promises.
