# proofs-4: the light client's `get` ignored `--header`

**Showed.** Under the attack of [proofs-3](proofs-3.md), it found the accepted payload in 0 tries of 5, and the other header's in 4 or 5 (real reader, scripted custodians).

**Cause.** Only `sample` read the option.

**Fix.** Every command takes the header from `--header`, or else from the node's decision. `get` refuses a commitment that names another, and any in a slot for which the chain accepted none.

**Test.** `tests/operator_cases/second_header.py typescript`.

**Cost.** One more HTTP call.

**Found by.** The review.
