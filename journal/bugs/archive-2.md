# archive-2: with a late deadline, `everything` fell behind until custody ended

**Showed.** With full blobs, slots of 12 s and a deadline at 10 s, a gateway copied two blobs in three, and `/health` was 200 (real).

**Cause.** No background read began between a slot's start and its deadline, so only 2 s of each slot were left.

**Fix.** The quiet time is at most a third of the slot, which it is on the default timing. A gateway that reads whole blobs refuses a `read_mbit` that cannot carry one in the rest of a slot, and the default grows for short slots. `/health` is 206 while the backlog grows.

**Test.** `a_late_deadline_leaves_two_thirds_of_the_slot`, `reads_that_cannot_keep_up_are_refused_and_the_default_always_can` and `a_backlog_shows_while_it_grows`.

**Cost.** With a late deadline, these reads reach custodians before it. A gateway with too low a `read_mbit` no longer starts.

**Found by.** A tester, on real processes.
