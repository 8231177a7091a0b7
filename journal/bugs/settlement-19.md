# settlement-19: while Ethereum does not finalize, old Nitro batches cannot be read

**Showed.** With finality 160 blocks behind, a final batch got "not now" from a node that keeps 128 states (real).

**Cause.** Only the batch's block and the final one were tried, and both were pruned.

**Fix.** If the batch's block is final, the latest state decides too.

**Test.** `tests/nitro`.

**Cost.** None.

**Found by.** A tester, on real processes.
