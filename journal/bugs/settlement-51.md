# settlement-51: a pool's node on another fork empties a valid Nitro batch

**Showed.** A fifth of the gateway's calls reached a real EVM that had left the chain before the batch's anchor, and had gone on past the batch with a final block of its own. With every contract listed, 20 of 6,158 reads of a valid batch said "certificate validation failed". With the batch's contract unlisted, 5 to 17% did. Without that node, none did. The manual asks for a parent-chain node that you trust, and this one has finalised another chain.

**Cause.** Both places are in `crates/nitro/src/contract.rs`.

- If the call at the batch's block fails, `deciding_receipt` reads the receipt at the final block. The fork shows none there, and another node then confirms that the batch's block is on the chain.
- `block_before`, from [settlement-48](settlement-48.md), checks that the node has a block with the batch's number, and not that it has the batch's hash. So the fork's `null` for the anchor counts.

**Open.** No fix was tried. An untried one is to ask for the final block and the block with the batch's number in one JSON-RPC batch, and to compare that block's hash with the batch's in both places. A pool that splits the request would still mislead it.

**Test.** `a_forked_node_empties_no_batch_of_a_listed_contract` and `a_forked_node_empties_no_batch_of_an_unlisted_contract`, in `crates/nitro`, are expected to fail.

**Found by.** A tester, on real processes.
