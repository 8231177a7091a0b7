# deadline-3: a builder's fallback size comes from an old validator set

**Showed.** Fifty minutes after a set had shrunk from 10,000 to 4,000, a failed slot left the limit at 32 MiB, and not 9.8.

**Cause.** The size came from whichever decision was heeded last. Decisions beyond the 300 that are remembered counted as new each time, and came last. That also kept a core busy.

**Fix.** The size is that of the newest set that has been announced or decided, and is worked out once for it. A decision that changes nothing is no news.

**Not covered.** The chain's own blobs are still not held to that size.

**Test.** `the_fallback_is_that_of_the_newest_validators`.

**Cost.** None.

**Found by.** A tester, on real processes.
