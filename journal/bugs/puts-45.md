# puts-45: after a restore, a failed repeat is briefly published

**Showed.** The archive went back to a backup without a repeat's failure, beside the live `data_dir`. For the first 50 to 140 ms of the next run, the status was `published` in the old slot (real).

**Cause.** Only a status that found no success waited for the notes to give the archive its latest outcomes back. Since [puts-39](puts-39.md), a success is not the last word.

**Narrowed.** Every status waits for that. It still happens if the backup has an older failure of the same bytes, which is open as [puts-48](puts-48.md).

**Not covered.** That wait ends at the first slot that needs no repair. If a start was cut short amid its repairs, the next one finds the older losses only afterwards (by reading). To wait for a whole week's notes would refuse every status for long after each start.

**Test.** `a_status_waits_for_the_failure_that_a_restore_took_away`.

**Cost.** After a restore, the status of a published put waits for the repairs too, and gets 503 after 30 s.

**Found by.** A tester, on real processes.
