# proofs-7: a drip of true cells made the light client fail on a readable blob

**Showed.** With one column spoilt, and three custodians in five answering each request for it with one true pair, `get` ended with "only 0 of 64 columns came and passed" (real reader, scripted custodians).

**Cause.** Any new cell renewed a column's patience, and only a whole column renewed the reader's. The drip used the latter up before the rebuild had asked anybody.

**Fix.** Any new cell renews the reader's deadline. A column has at most 12 s at one go, and keeps its cells for its next turn.

**Test.** `tests/operator_cases/light_drip.py`.

**Cost.** A drip still costs 12 s for each turn, and can put off a failure for as long as it has new cells.

**Found by.** The review.
