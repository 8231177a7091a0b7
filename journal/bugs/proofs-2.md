# proofs-2: a minority forged a proof by grinding the randomness

**Showed.** 4,000 of 10,000 validators found randomness that gave them 203 of 400 seats, in 47 s on one core. All three checkers took their proof (real checkers, scripted validators).

**Cause.** The checkers drew the committee from the proof's own randomness.

**Fix.** The slot's randomness is a required input from a trusted source, and any other is `other_randomness`. The accepted header's ID is an optional one, which the light client
and the page take from their node. It also refuses a header that got a quorum and was not accepted. Without it, a checker says "voted available" and not "published".

**Test.** `tests/operator_cases/ground_randomness.py`, and vectors.

**Cost.** Every caller must pass the randomness. A node knows it for an hour, and after that it must come from the chain.

**Found by.** The review.
