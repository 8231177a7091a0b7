# gateway-77: a source can have a follower serve a batch that was never published

**Showed.** A gateway with the whole ledger gave 404 for a withheld batch. A follower whose source had the bytes gave 200 (real). Two nodes of a rollup could so derive different chains.

**Cause.** A copy was checked only against its digest, which says what a payload is, and not that it was published.

**Fix.** Only the follower's own chain says what was published: see [the sources' design](../sources.md).

**Test.** `withheld_batch_at_a_source`.

**Found by.** An independent check.
