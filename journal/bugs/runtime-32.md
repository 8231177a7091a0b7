# runtime-32: renewals filled the verdict log's queue, and a stall cost a verdict for good

**Showed.** One sync hung for 21 s, and ended 3 s before a deadline. The node had no verdict on that slot, then or later (real processes). It came with
the fix of [runtime-30](runtime-30.md).

**Cause.** A renewal was queued twice a second, whether or not the last had been carried out. The queue holds 32 requests, and the verdict was refused.

**Fix.** At most one renewal waits.

**Test.** `renewals_do_not_fill_the_queue_of_a_disk_that_has_stalled`.

**Cost.** None.

**Found by.** A tester.
