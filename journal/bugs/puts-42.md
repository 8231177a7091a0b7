# puts-42: a raised patience revives a failed put

**Showed.** Three puts in a backup failed. `patience_s` was raised from 6 to 64, and the backup was restored without `data_dir`. They were published behind a later put (real).

**Cause.** The fix of [puts-31](puts-31.md) judges by this run's patience whether a put is old enough to have failed. The run that had the put may have had less.

**Fix, in part.** No more than the default counts: 64 s, or five slots if that is more. So a raise from the default is safe.

**What was left.** A raise from less than that, as in the run above. Nothing that is stored tells the earlier patience, and one that was lowered after the backup could not be told at all. The least patience that is allowed would be safe, but every gateway would then give up its queue 280 s after a wipe. Neither was built.

**Test.** `a_patience_raised_from_the_default_revives_no_failed_put`. `a_patience_raised_from_below_the_default_revives_no_failed_put` was expected to fail.

**Cost.** A longer patience no longer lets a queue outlast a loss of `data_dir` for longer.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. A put no longer fails, so its fate depends on no setting. The migration still goes by the present `patience_s` to tell whether a put of 4bc85499 may have failed unrecorded. So change that setting after the upgrade, if the archive was restored just before. The test is now `a_raised_patience_changes_no_status`.
