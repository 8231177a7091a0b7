# puts-47: a copy that keeps newer files revives a failed put

**Showed.** Both folders were backed up with three queued puts, which then failed. The archive was restored, and `data_dir` by `cp -au` over the live files. All three were published (real, 2 runs of 2). With `cp -a` they stayed `failed`. By reading, `rsync -au` does the same as `cp -au`.

**Cause.** The puts' files come back, and the newer stamp of [puts-44](puts-44.md) stays. So the folder passes for the original, and its puts are not doubtful ([puts-31](puts-31.md)). The live notes still have the failures, but they repair only `puts/failed`. `earlier_end` in `crates/gateway/src/durable/task.rs` heeds only `puts/dropped`, which names the ticket.

**What was left.** No fix was tried. An untried one is to note the ticket's number with each failure, and to repair `puts/dropped` from that before a queued put is offered. That changes the format of the notes.

**Test.** `a_copy_that_keeps_newer_files_revives_no_failed_put` was expected to fail.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. A put no longer fails, and any union of old and new files is a valid log. The test is now `a_copy_that_keeps_newer_files_changes_no_status`.
