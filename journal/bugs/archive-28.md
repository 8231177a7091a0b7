# archive-28: a restart amid a repair denied published puts

**Showed.** An archive was restored, and its gateway restarted while it wrote the outcomes back. Statuses of published puts then got 404 (real).

**Cause.** The repair went back from the newest slot, and ended at the first that was whole. After the restart that was the newest.

**Fix.** A status is 404 only once all the notes have been checked. Queued puts still wait only for the latest ones.

**Test.** `a_repair_that_was_cut_short_denies_no_outcome`.

**Cost.** Each start reads up to a week's outcomes. Meanwhile, or while a note cannot be read, the status of an unknown put is 503.

**Found by.** A tester, on real processes.
