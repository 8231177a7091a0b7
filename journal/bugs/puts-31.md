# puts-31: a fresh backup revives a put that has failed

**Showed.** Three puts were queued in a backup, and then failed. The backup was restored at once without `data_dir`, and they were published behind a later put (real).

**Cause.** The failure was only in the archive and in `data_dir`, and both have lost it. What is left is exactly what a wipe leaves.

**Fix.** A put cannot fail before ten times `patience_s` have passed, or eight slots if it is over half a blob. One that is younger at the start is offered. An older one is *doubtful*, if only the archive has it or if `data_dir` is a copy. It is only looked for in the ledger, and ends as `published`, or as `failed` with "it may have been published". Its status waits for that.

Three holes in this fix are [puts-42](puts-42.md), [puts-44](puts-44.md) and [puts-47](puts-47.md).

**What was left.** Snapshots of both folders look like a long stop, as in [archive-26](archive-26.md), and after that the queue must go on. So does a copy of both whose gateway is restarted again before its doubtful puts have ended (by reading).

**Test.** `a_fresh_backup_revives_no_failed_put`, `no_restore_revives_a_put_that_ran_out_of_time`, `a_backup_revives_no_put_that_never_fitted` and `an_original_data_dir_keeps_its_queue_over_a_long_stop`. `snapshots_of_both_folders_revive_no_failed_put` was expected to fail.

**Cost.** A gateway that has lost or moved `data_dir` fails the unpublished puts that are over 640 s old at its start, by default. Before, the limit was 55 minutes after a loss, and there was none after a move. For a put of over half a blob the limit is eight slots, or 96 s (a tester saw it with 2 s slots), since by then it may have failed for want of room.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. A put no longer fails, so a restore has no failure to undo. It is `queued` before and after, and is published once. The test is now `snapshots_of_both_folders_change_no_status`.
