# gateway-87: an archive that is nearly full seems to recover

**Showed.** A store had room for records and probes, and not for a segment. The gateway showed it as failing while a put retried its write, and as well again soon after that put had failed (simulated). A load balancer would send the next put there too.

**Cause.** The probe that ends a failure writes 32 bytes, whatever had failed.

**Fix.** The archive notes the longest write that has failed, and tries one as long every 8 s until it succeeds. `/health` stays at 206 meanwhile.

**Not covered.** Nothing shows before the first long write fails, so watch the disk's free space too.

**Test.** `a_store_that_is_nearly_full_shows_as_failing_until_it_has_room`.

**Cost.** None while the store works.

**Found by.** Reading.
