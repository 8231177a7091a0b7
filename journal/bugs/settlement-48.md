# settlement-48: a lagging node of a pool empties an unlisted contract's Nitro batch

**Showed.** A chain had replaced its contract, and `earlier` omitted the old one. A fifth of the gateway's calls went to a real EVM that lacked the batch's anchor. Then 1 to 10% of the reads of a valid batch said "certificate validation failed", with the notes in `data_dir/nitro-contracts` too.

**Cause.** A `null` for the anchor counted as "there is no such block" if another call, perhaps to another node, showed a day's history. By reading, a `null` for the batch's own block also skipped the check of [settlement-46](settlement-46.md), if the new contract had another receipt for the slot.

**Narrowed.** A `null` for the anchor counts only in a JSON-RPC batch that also shows the batch's block, and the one a day before it. A posted batch whose block the node lacks is never called invalid.

**Cost.** One more request for a made-up anchor, where another contract may hold the batch. A node that refuses JSON-RPC batches gives "not now" there, until `earlier` is set. A poster gains no way to stall nodes: it can do so already while `earlier` is unset, and while the node lacks a batch's block.

**It stayed open** for a pool with a node on another fork ([settlement-51](settlement-51.md)), and for one that splits a JSON-RPC batch among its nodes. For the second, these were rejected by reading:

- A walk through the headers by number takes 7,200 calls for each made-up anchor.
- Some clients cut a range of logs off at their head without an error.
- To doubt every unknown anchor would stall a chain with the default settings at its first damaged certificate.

**Fix.** [One call now decides](../nitro-validator.md), so there is no request to split. A node that lacks the batch cannot answer it, and no anchor is looked up.

**Test.** `a_chain_that_changed_contracts` in the case `nitro_pool`, which gives each choice of a read's requests to a real EVM that lags by each of three distances.

**Found by.** A tester, on real processes.
