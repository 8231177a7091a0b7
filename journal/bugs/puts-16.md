# puts-16: on a slow store, each few repeats publish the payload again

**Showed.** A put of 6 MB over 600 kbit/s to the store got 503 four times, and was listed in three slots. Its first eight segments were uploaded again and again, and the others never (real).

**Cause.** A slot counted as unreadable whenever no put had been confirmed from it for a whole timeout, and no request had failed. Each try also began its uploads anew.

**Fix.** A slot is not given up while the put has its bytes from the custodians. Once a later slot is decided, a put reads each segment from a bucket before it uploads it, so each try goes on where the last has ended.

**Not covered.** A folder gets every segment again, since what it shows may not be synced. A store that is as slow to read confirms no such put. Neither publishes a second copy.

**Test.** `repeats_on_a_slow_store_publish_nothing` and `a_repeat_uploads_only_the_segments_that_a_bucket_lacks`.

**Cost.** One more read for each segment of a late or repeated put.

**Found by.** A tester, on real processes.
