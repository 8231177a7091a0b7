# runtime-62: a kill just as the verdict is written costs the slot

**Showed.** A node that was killed on its write to `verdicts`, and restarted at once, gave no verdict or vote, and answered 409 (real). That took 8 of 8 aimed kills at idle priority, and 1 of 16 at the usual one.
The same kill 50 ms later cost nothing in 12 tries.

**Cause.** The seal names the log's fingerprint, which is known only after the append. A kill between the two leaves the seal void, so the next run cannot tell its log from a copy, and says nothing.

**Fix.** Before each change of the file, an append or a rewrite, the seal also names a hash of what the log is about to hold. A copy with just those bytes would fit too, but it has every record that the run made.
The seal that follows the change takes that hash out again. If it cannot be written, the note is removed, since the run might go on to record more.

**Test.** `a_tenure_outlasts_a_kill_at_any_step_of_recording_a_verdict`, `a_tenure_outlasts_a_kill_at_any_step_of_a_start_or_of_an_available` and `a_seal_that_expects_a_verdict_fits_no_backup_that_lacks_it`.

**Cost.** One hash of the log and one write to a tmpfs before each record. The note grows from 64 to 96 bytes.

**Found by.** A tester.
