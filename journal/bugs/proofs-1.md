# proofs-1: the example checker took a proof of any bytes, if its offset was negative

**Showed.** From one genuine proof, anybody could make one that ends in bytes of their choice, and the example ended with status 0 (real).

**Cause.** It never checked the format. With a negative offset a run of columns passed the right edge of each tree, and `climb` dropped the extra nodes.

**Fix.** It checks the whole format first, and `climb` refuses a run that is not within its tree. It gives the specification's reasons, so it runs the vectors.

**Test.** `tests/operator_cases/example_checker_offset.py`, and `tests/example-checker` for the vectors.

**Cost.** The example is longer, and needs a library for Keccak.

**Found by.** The review.
