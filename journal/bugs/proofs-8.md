# proofs-8: the light client never asked a member that holds the whole blob

**Showed.** With one member holding the blob and the custodians only its manifest, a gateway read the payload and the light client ended with status 1 (real readers, scripted custodians).

**Cause.** It lacked step 5 of "Reading bytes", and asked only a column's own band.

**Fix.** When a column or the manifest stalls, it asks all members at once for a first pair or page, at most every 2 s. Whoever answers is asked for any column, within the share of [proofs-19](proofs-19.md).

**Test.** `tests/operator_cases/light_sole_holder.py`.

**Cost.** A small request to each member every 2 s while a read is stalled.

**Found by.** The review.
