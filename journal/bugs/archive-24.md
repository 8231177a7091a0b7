# archive-24: the true archive stayed foreign if the first upgraded start had lacked it

**Showed.** Puts got 503 after the volume was mounted (real). The fix of [archive-1](archive-1.md) caused it.

**Cause.** The note matched no archive at all.

**Fix.** It now names the empty archive as the one not to take.

**Test.** `the_first_start_after_an_upgrade_notices_an_empty_archive`.

**Cost.** None.

**Found by.** A tester, on real processes.
