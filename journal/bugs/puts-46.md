# puts-46: a durable put took the repaired success of an old one for its own

**Showed.** An archive was restored beside the live `data_dir`. Bytes that had been published over an hour before were put again while the outcomes were being repaired. The put got 202, and then `published` with the old commitment, which got 503 (real). A damaged old success did the same.

**Cause.** A new put learns from the stored success which slots are too old for it. One that was missing or damaged told it nothing, and was then repaired.

**Narrowed.** If the outcome is damaged, or the repairs of a start have not ended, only the last half hour's slots count for the new put. Nothing waits for the repairs.

**Open** if the put comes just after a start, before the run has the last half hour's decisions and records, since it then knows no slot of half an hour ago. The tester's script of the damage now holds, and that of the restore, which puts at once, does not.
A fix is left to try: compare the start of the success's slot with the ticket's time, in `earlier_end` and `put_outcome`.

**Test.** `an_old_success_that_is_repaired_after_a_new_put_came_does_not_end_that` failed before. `an_old_success_that_is_repaired_ends_no_put_that_came_just_after_a_start` is marked.

**Cost.** Such a put's file names its first slot, so a rollback to bb811bb2 can hide it, as the changelog says.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. A put's record says from when a copy counts, so nothing that is repaired later can end it. The test is now `a_repeat_after_half_an_hour_never_has_the_earlier_puts_status`.
