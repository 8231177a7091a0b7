# proofs-3: `get --slot` gave a blob that the chain did not accept

**Showed.** The builder signed a second header after the decision, and three custodians in five served it first. `get --slot` wrote that blob with status 0 in 5 reads of 5 (real reader, scripted custodians).

**Cause.** The reader took the header of whoever answered first. No route gave a node's decision.

**Fix.** Every node serves `/v1/slots/N/decision`. `get --slot` reads under that header or under `--header`, and waits until 2 s after the deadline for a decision.
A slot with no accepted header, or with none that the node knows of, is still read, since that is how one checks a verdict on a blob that lost its vote. `get` then says so on standard error, and the status is 0.

**Test.** `tests/operator_cases/second_header.py rust`.

**Cost.** One more HTTP call, and the wait if the slot is undecided.

**Found by.** The review.
