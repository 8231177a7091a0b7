# settlement-52: an outage of a provider's old state empties a Nitro batch

**Showed.** `earlier = []` omitted the batch's contract, and `data_dir` was new. The provider gave HTTP 503 for calls at the batch's block and served the latest block, as one with a separate tier for old state may. All 24 reads of a valid batch said "certificate validation failed" (real, two runs). Without the fault each said "not now".

**Cause.** Since [settlement-49](settlement-49.md), `is_deployed_after` in `crates/nitro/src/contract.rs` took twelve failures in a row, over about a second, for "the node has dropped this block's state". It counted an HTTP 5xx or 429, or a timeout, like the node's own refusal. The gateway then trusted its list, as in [settlement-46](settlement-46.md).

**Fix.** [One call now decides](../nitro-validator.md), and gives the same verdict in every state after the batch. So nothing depends on why an old state is missing.

**Test.** `a_chain_that_changed_contracts` in the case `nitro_pool`, and `only_the_contracts_word_empties_a_batch` in `crates/nitro`.

**Found by.** A tester, on real processes.
