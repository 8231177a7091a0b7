# admitted-7: under denial, other nodes denied a small blob too

**Showed.** All 207 honest nodes outside the committee said "unavailable" of an accepted blob in `deny-most-small` (simulated, scaled down).

**Cause.** That of [storm-2](storm-2.md).

**Fix.** That of storm-2, where what is left of it is recorded.

**Test.** `other_nodes_hold_a_short_blob_that_the_malicious_deny`.

**Cost.** See storm-2.

**Found by.** The project's own records.
