# puts-37: a slow copy of a live folder drops the repeat of a failed put

**Showed.** Failed puts were put again, and got 202. After a restore of `data_dir` from a copy that had missed their files, they were `failed` again (real, 2 runs of 2).

**Cause.** The start takes a mirrored put for ended if its ticket is in the range `ended` and it has an outcome ([puts-34](puts-34.md)). A repeat has the outcome of its first try.

**Open.** No fix has been tried. `Outcomes::may_have` could count a failure only if that is newer than the ticket, as the check for [puts-25](puts-25.md) does.

**Test.** `a_slow_copy_of_a_live_folder_hides_no_retry` is marked.

**Found by.** A tester.
