# proofs-9: one validator numbered 2^31 spoiled every proof of the example chains

**Showed.** In a set of 256 with one such number, all three checkers refused a genuine proof (real processes, scripted chain).

**Cause.** The checkers left such numbers out of the draw, and the example chains did not. So they drew different committees.

**Fix.** That of [verdict-10](verdict-10.md): nobody is left out.

**Test.** `tests/operator_cases/high_numbers.py`.

**Cost.** See verdict-10.

**Found by.** The review.
