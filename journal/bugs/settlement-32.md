# settlement-32: an earlier contract's Nitro batch can still be called invalid

**Showed.** An operator had set `earlier = []`, as the guide says, and later changed only `contract`. Every older batch was then invalid (real). Without `earlier`, the same came of an Ethereum node that had dropped the anchor's block (simulated).

**Cause.** [The check for another contract](settlement-11.md) ran only without `earlier`, and took an unknown anchor for a false one.

**Fix.** A gateway notes each contract that it serves in `data_dir/nitro-contracts`, and makes that check whenever `earlier` omits one or the note fails. An unknown anchor counts as false only if the node has the batch's block, and that of a day before.

**Test.** The end of `tests/nitro`, and `a_node_without_old_blocks_empties_no_batch_of_an_unlisted_contract`.

**Cost.** One more call for a false anchor. An address that was set by mistake keeps the check on until its file is removed. A gateway with a new `data_dir` believes the list that it is given.

**Since.** [The validator contract](../nitro-validator.md) has replaced the settings and the code of this fix. `tests/nitro` and the case `nitro_pool` guard what they guarded.

**Found by.** An independent check of the promises, by reading.
