# puts-36: a start misjudges whether a mirrored put has ended

**Showed.** Two ways, both on real processes, and both from the fix of [puts-34](puts-34.md).

- The archive alone was restored, and the gateway was killed while it repaired the outcomes. The next start published three puts that had `failed`.
- A live copy of `data_dir` was restored, and the store answered 503 for some seconds of the start. A queued put's cell was emptied, and its status was 404.

**Cause.** `Outcomes::may_have` took a missing outcome for proof before all notes had been checked. And it took any failure of the search for a damaged outcome.

**Fix.** A missing outcome counts only once all notes are checked, as for a status. A failure means "it may have ended" only if the outcome's object is there. Otherwise the start tries again.

**Test.** `a_repair_of_outcomes_that_was_cut_short_revives_no_failed_put` and `an_archive_that_is_away_does_not_show_that_a_put_has_ended`.

**Cost.** After such a restore, puts wait until the week's notes have been checked, and for as long as one of those cannot be read.

**Found by.** A tester.
