# gateway-20: digests that start alike gave 503 for good

**Showed.** 2,500 blobs listed a digest that differs in its last bit. 20 gets all ran out of time (simulated).

**Cause.** The index's key is a digest's first 8 bytes. Each get read all those records again, one by one.

**Fix.** They are remembered as false listings are, so each get goes on from where the last one stopped. A key that is hashed from the whole
digest was not taken: whoever chooses both digests finds two with one key in about 2^32 tries, and it would change the format of the index.

**Test.** `digests_that_start_alike_do_not_keep_a_withheld_batch_from_its_404`.

**Cost.** None. Under that attack the first gets are still 503.

**Found by.** The review.
