# puts-2: durable puts that had ended are published again

**Showed.** After a start on a copy of `data_dir`, or after a removal had failed, four puts were listed as 1, 2, 3, 4, 1, 2, 3. A put that had `failed` was published (real).

**Cause.** A recalled put looked for its outcome only if it also had a trail, and never for a failure. A new outcome replaced the old one.

**Fix.** A ticket names the first slot in which an outcome is its own, and a failure is stored under the ticket's number before anybody is told. A recalled put has no status and makes no offer until the archive has answered. The first `published` outcome of a put stays. See [the decision](../one-owner-for-a-put.md).

**What was left.** A file that bb811bb2 left behind for a failed put is published. An acknowledged repeat of a failed put leaves the same: a file, and a failure that names no ticket. That version's ticket numbers begin anew in each run, and a file's time does not survive a copy. So any rule is wrong for one of the two, and to drop the acknowledged put would be worse.
Nor does the file's age at the last stop tell: the disk that refused the removal may have refused every other write for minutes, and so has no later time to compare with.

**Not covered.** A client that puts the same bytes again after half an hour makes a new put, whose outcome replaces the old one.

**Test.** `a_restored_folder_does_not_publish_a_put_again`, `a_failed_put_stays_failed_though_its_file_stays`, and `put_model`. `a_put_that_failed_under_the_last_release_stays_failed` was expected to fail.

**Cost.** A queue waits for the archive after a start. Each failure takes one more object.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. An undated put, or one whose payload has a failure that may be its own, is looked for and never offered. Its status is `unknown`, and its payload is kept, so an operator can retry one that was a repeat. The test is now `a_put_that_may_have_failed_is_offered_only_if_it_is_retried`.
