# puts-41: a failure that cannot be read counts as none

**Showed.** A put had failed under bb811bb2, which empties no cell. Its failure was damaged or unreadable at the next start, and it was published (simulated).

**Cause.** `failure_since` took both for a missing object.

**Fix.** A damaged failure counts, and an unreadable one is waited for as a cell is ([puts-32](puts-32.md)). If that is given up, the put is doubtful ([puts-31](puts-31.md)).

**Test.** `a_failure_that_cannot_be_read_still_counts`.

**Cost.** That of puts-32.

**Found by.** Reading.
