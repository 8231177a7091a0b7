# settlement-46: a gateway with a new data folder misjudges an unlisted contract's Nitro batches

**Showed.** With a new `contract` beside `earlier = []`, a gateway that has no note of the old contract calls that one's batches invalid (simulated). By reading, it also calls a batch of the new contract valid that was posted, and was invalid, in the old one's time.

**Cause.** [settlement-32](settlement-32.md) and [settlement-39](settlement-39.md) find such a mistake by the notes in `data_dir/nitro-contracts`. Without them the gateway has only its configuration.

**Open.** No fix was built. Each of these was rejected by reading:

- Notes in the archive would outlast a lost `data_dir`, but a new follower with its own archive would still have none.
- To doubt every list lets any poster stall all nodes, which is what `earlier = []` is there to end.
- None of Nitro's calls names the contract that judged a block, as in [open-2](open-2.md).

**Test.** The marked `a_gateway_without_notes_empties_no_batch_of_an_unlisted_contract`, in `crates/nitro`.

**Found by.** An independent check of the promises.
