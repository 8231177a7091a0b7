# archive-31: any 404 from the store's proxy meant a missing object

**Showed.** A proxy turned its 502 into a 404. The status of a published put was then 404 in about one call of ten (real).

**Cause.** Only the status code was looked at.

**Fix.** An object is missing only if the answer has the code `NoSuchKey`. Any other 404 is a failure, also that of a missing bucket.

**Test.** `only_the_stores_own_404_means_that_an_object_is_missing`.

**Cost.** The log shows such an answer as a 502.

**Found by.** A tester, on real processes.
