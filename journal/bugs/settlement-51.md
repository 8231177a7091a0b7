# settlement-51: a pool's node on another fork empties a valid Nitro batch

**Showed.** A fifth of the gateway's calls reached a real EVM that had left the chain before the batch's anchor, and had gone on past the batch with a final block of its own. With every contract listed, 20 of 6,158 reads of a valid batch said "certificate validation failed". With the batch's contract unlisted, 5 to 17% did. Without that node, none did. The manual asks for a parent-chain node that you trust, and this one has finalised another chain.

**Cause.** Both places were in `crates/nitro/src/contract.rs`.

- If the call at the batch's block fails, `deciding_receipt` reads the receipt at the final block. The fork shows none there, and another node then confirms that the batch's block is on the chain.
- `block_before`, from [settlement-48](settlement-48.md), checks that the node has a block with the batch's number, and not that it has the batch's hash. So the fork's `null` for the anchor counts.

**Fix.** [One call now decides](../nitro-validator.md). It checks that the bridge has the batch's message, and that its own state descends from the batch's block. The second check matters only for a fork with the very same message, and reaches back 8,191 blocks.

**Test.** `a_chain_that_changed_contracts` in the case `nitro_pool`, with one fork that lacks the batch and one that has its message without its root, and that case's random histories.

**Found by.** A tester, on real processes.
