# gateway-87: an archive that is nearly full seems to recover

**Showed.** A store had room for records and probes, and not for a segment. The gateway showed it as failing while a put retried its write, and as well again soon after that put had failed (simulated). A load balancer would send the next put there too.

**Cause.** The probe that ends a failure writes 32 bytes, whatever had failed.

**Fix.** The archive notes the longest write that has failed, and tries one as long every 8 s until it succeeds. `/health` stays at 206 meanwhile.

**Before any put.** Nothing showed until a long write had failed. The gateway now writes a segment's length at its start and every five minutes. A store with room for a segment, and not for a whole payload, still shows only at that put.

**Test.** `a_store_that_is_nearly_full_shows_as_failing_until_it_has_room` and `a_nearly_full_store_shows_before_any_put`.

**Cost.** 150 MB of writes a day (derived), which a bucket with versions keeps until they expire.

**Found by.** Reading.
