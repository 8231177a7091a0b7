# puts-37: a slow copy of a live folder drops the repeat of a failed put

**Showed.** Failed puts were put again, and got 202. After a restore of `data_dir` from a copy that had missed their files, they were `failed` again (real, 2 runs of 2).

**Cause.** The start takes a mirrored put for ended if its ticket is in the range `ended` and it has an outcome ([puts-34](puts-34.md)). A repeat has the outcome of its first try.

**Fix.** A failure does not count if `puts/retried/` has the ticket, and a success does not if it is before the ticket's first slot. Alone, that would revive a repeat which has failed too, once the archive is restored. [puts-31](puts-31.md) rules that out by its age.

**Test.** `a_slow_copy_of_a_live_folder_hides_no_retry`, `a_slow_copy_of_a_live_folder_hides_no_repeat_of_a_published_put` and `no_restore_revives_a_put_that_ran_out_of_time`.

**Cost.** Up to three more reads at a start, for each such put.

**Found by.** A tester.
