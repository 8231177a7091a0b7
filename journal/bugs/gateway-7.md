# gateway-7: one bad vote spoilt a slot's proofs

**Showed.** `/proof` was 200 and `verify` failed at `vote_signature`, when a member signed in a way that OpenSSL takes and Larkspur does
not, or when another gateway on the archive had heard a garbled vote (real).

**Cause.** A gateway checked no signature in a decision, and overwrote sound evidence.

**Fix.** A gateway drops the votes that do not verify, off the event loop, and takes the decision with the rest: to refuse it would let one
member make a gap. It writes the union of its own votes and the archived ones that verify. The last hour's round does the same, which
settles a race between two gateways and cleans what an older version wrote within that hour. If the chain needed the bad vote for its
quorum, the proof is one vote short of that quorum; no gateway can mend that.

**Test.** The cases `overwritten_votes` and `odd_vote`.

**Cost.** A gateway verifies up to 400 signatures for each decision, also for the 300 that follow a restart.

**Found by.** The review.
