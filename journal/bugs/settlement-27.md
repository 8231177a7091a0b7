# settlement-27: after a change of contract, a validity proof contradicts the reader

**Showed.** An old contract's certificate was posted after `last_block`. The reader and the new contract called it invalid, and the proof claimed that it was valid.

**Cause.** `judge_now` asked every earlier contract, for ever.

**Fix.** It asks one only until its last block, by when the prover has the new one. If the head is over five minutes old, that block may have passed, so the answer is "not now".

**Test.** `a_replaced_contract_proves_nothing_valid_after_its_last_block`, in `crates/nitro`.

**Cost.** A prover that keeps the old contract after `last_block`, against the guide, gets the new one's claims. The call names neither a block nor a contract, so between the prover's change and `last_block` an old certificate is still claimed valid. Both are a prover that names another contract, as in [open-2](open-2.md).

**Since.** [The validator contract](../nitro-validator.md) has replaced the settings and the code of this fix. `tests/nitro` and the case `nitro_pool` guard what they guarded.

**Found by.** A tester, on real processes.
