# clients-3: the Python checker ignores stakes

**Showed.** It refused a true proof of a chain with stakes. With `--votes-only` it took one from 13 validators with 13 of 4,000,060 units.

**Cause.** It had only the draw without stakes, and counted votes in place of seats. It also lacked grid 1,024. No vector of a proof had either.

**Fix.** It has both, and the vectors that all three checkers run have three such cases. The promise check's own copy of the draw is gone.

**Test.** `tests/example-checker`.

**Cost.** None.

**Found by.** A tester, on real processes.
