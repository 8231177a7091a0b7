# settlement-49: one failed call empties a Nitro batch that is older than its contract

**Showed.** With `earlier = []`, a new `data_dir` and a provider that refused a fifth of the calls, about 5% of the reads of an older contract's batch said "certificate validation failed". Nitro repeats every "not now", so it always got that answer in the end.

**Cause.** The check of [settlement-46](settlement-46.md) took any error for "the node has dropped this block's state".

**Narrowed.** That now takes twelve failures in a row, in three rounds. After each round the node must answer the same call for its latest block, and show the batch's block. Otherwise the answer is "not now". If a fifth of the calls fail at random, about one read in a billion is still misled (derived). An outage of the old state alone misleads every read once it lasts a second, which is open as [settlement-52](settlement-52.md).

**Rejected by reading.** Each client words "dropped" differently, and a poster could stall a node for good whose wording a list lacks. It could do so too if every error gave "not now".

**Cost.** 17 more calls and 0.9 s for an invalid batch whose state the node has dropped (derived).

**Test.** `refused_calls_empty_no_batch` and `a_poster_stalls_no_node_that_has_dropped_old_state`, in `crates/nitro`.

**Since.** [The validator contract](../nitro-validator.md) has replaced the settings and the code of this fix. `tests/nitro` and the case `nitro_pool` guard what they guarded.

**Found by.** A tester, on real processes.
