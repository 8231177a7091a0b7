# checks-10: the documents said what the records or the tests contradicted

**Showed.** About twenty claims, such as that 60% malicious never make a node late, that a changed verdict takes three faults, and
that every scenario fits in 20 GiB.

**Cause.** Sentences were written from the design, and not changed when a run or an attack showed less.

**Fix.** Each was mended with its bug, or now says what is so. The README gives the five promises with what is known to break
each, and lists the open bugs.

**Test.** `tests/known-bugs` fails if that list and the marked tests disagree. Nothing tests the other sentences.

**Cost.** None.

**Found by.** The review.
