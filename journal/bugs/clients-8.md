# clients-8: one empty file stops the example chain's own data

**Showed.** Behind an empty `0001.payload`, the next file was in no block after eight turns.

**Cause.** Every refusal was taken for a passing one, and the first name was always chosen again.

**Fix.** After a 400 or a 413, or if it is longer than a blob, a file is renamed `.refused`, and the next one gets that same turn.

**Test.** `tests/real-chain-restarts`.

**Cost.** None.

**Found by.** A tester, on real processes.
