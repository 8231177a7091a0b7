# settlement-52: an outage of a provider's old state empties a Nitro batch

**Showed.** `earlier = []` omitted the batch's contract, and `data_dir` was new. The provider gave HTTP 503 for calls at the batch's block and served the latest block, as one with a separate tier for old state may. All 24 reads of a valid batch said "certificate validation failed" (real, two runs). Without the fault each said "not now".

**Cause.** Since [settlement-49](settlement-49.md), `is_deployed_after` in `crates/nitro/src/contract.rs` takes twelve failures in a row, over about a second, for "the node has dropped this block's state". It counts an HTTP 5xx or 429, or a timeout, like the node's own refusal. The gateway then trusts its list, as in [settlement-46](settlement-46.md).

**Open.** No fix was tried. An untried one is to count only JSON-RPC errors, and to say "not now" for the others. A poster could then stall a node whose provider reports dropped state by an HTTP status. An outage that is reported as a JSON-RPC error would still mislead it.

**Test.** `an_outage_of_old_state_empties_no_batch`, in `crates/nitro`, is expected to fail.

**Found by.** A tester, on real processes.
