# gateway-77: a source can have a follower serve a batch that was never published

Open.

**Showed.** A gateway with the whole ledger gave 404 for a withheld batch. A follower whose source had the bytes gave 200 (real). Two nodes of a rollup could so derive different chains.

**Cause.** A copy is checked only against its digest. A proof of publication needs the header that the chain accepted, which is what a follower lacks for old slots.

**Tried.** Nothing. The chain interface would have to ask the consensus client for decisions of over an hour ago: see [the sources' design](../sources.md#what-a-source-cannot-give).

**Test.** `withheld_batch_at_a_source`, which is marked.

**Found by.** An independent check.
