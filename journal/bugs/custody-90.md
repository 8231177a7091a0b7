# custody-90: silent colluders and a withheld blob keep a small network at 206

**Shows.** With under 256 validators, of which half or more keep silent, a slot without a blob keeps the rest at 206 until it expires (in virtual time). They vote and serve.

**Cause.** They see just what nodes see that were cut off together while the others got a blob ([custody-74](custody-74.md)). [The rule for waiting](../repair.md#when-a-wait-ends) prefers the blob to readiness.

**Tried.** [custody-86](custody-86.md) ends the wait if the silent have at most 5% of the stake. The earlier rule, by which any denial ended it, lost blobs.

To end the wait once a later blob has come lost, by reading: after a partition the next builder may be on the node's side, while the rejected blob is on the other. That would trade a false 206 for a false 200 ([custody-94](custody-94.md)).

**Fix.** Readiness [waits for no rejected slot whose blob nobody offers](../readiness.md). Such a slot counts in `unsure_slots`. A slot that the chain has yet to decide is still waited for.

**Test.** `a_withheld_blob_leaves_nodes_ready_among_silent_colluders`.

**Found by.** The author of that rule, by reading.
