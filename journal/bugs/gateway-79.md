# gateway-79: a large claim on a ration is passed until its 503

**Showed.** A claim of 126 of 144 could be passed for ever: by about 19 keys with one small get each, or by others' large claims while its own key held a small one (by reading).

**Cause.** The claim whose party would hold least went first, with no bound on how often another was passed.

**Fix.** Claims that pass the senior one must together [leave room for it](../rationing.md#the-senior-claim).

**Test.** `a_large_claim_is_granted_beside_many_small_ones_or_one_of_its_own`.

**Found by.** Reading.
