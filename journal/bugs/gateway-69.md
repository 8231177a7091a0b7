# gateway-69: a repeated put was published again, and a waiting one was denied

**Showed.** Four puts of the same bytes went into four slots. A get of a put that the same gateway had waiting got 404 (real).

**Cause.** A put never looked at earlier blobs, and a get never at the puts in progress.

**Fix.** A put is confirmed from a recent blob that has it: see [the decision](../order-of-puts.md). A Keccak get has a 503 in place of a 404 while a put of it waits here, or its last offer stands.

**Test.** The case `op_batcher`.

**Cost.** Putting a payload again renews its hour of custody only after half of that has passed.

**Found by.** An independent check.
