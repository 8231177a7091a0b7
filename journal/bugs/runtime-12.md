# runtime-12: old announcements made the live verdict late

**Showed.** Syncs took 300 ms, and a client sent 30 missed slots. The live slot's verdict came at 6.4 s (real processes).

**Cause.** The guard admitted slots that were past their deadline, and each queued a sync before the live one.

**Fix.** They get no verdict, as the documents already said. Their custody is fetched as before.

**Test.** `client_catches_up`, and `slots_that_are_announced_after_their_deadline_do_not_queue_before_the_open_one`.

**Cost.** A node whose clock is over 12 s ahead records nothing. It answers 503, as it did.

**Found by.** The review.
