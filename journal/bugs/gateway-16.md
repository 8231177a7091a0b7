# gateway-16: one key's gets crowded out another's

**Showed.** One key kept 1,100 gets for an unknown digest waiting, and another key got 17 of its 48 (real).

**Cause.** Searches and reads were first come, first served, and refused when full.

**Fix.** Each get holds a place by its key, and when there are too many the key with most loses one. Reads, readers and searches of the
index are waited for, and one key can hold or queue for half of each at most.

**Test.** The case `crowded_gets`, and `a_party_with_many_calls_holds_half_and_keeps_no_other_waiting`.

**Cost.** A gateway's only key has 16 reads from custodians at once, where it had 32, and 128 from the archive, where it had 256.

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix.

**Found by.** The review.
