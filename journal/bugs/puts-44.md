# puts-44: a copy over the live files revives a failed put

**Showed.** Both folders were backed up with three queued puts, which failed with no offer. The archive was restored, and `data_dir` by `cp -a` over the live files. All three were published (real).

**Cause.** `cp` writes into the file that is there, which keeps its birth. The stamp was renewed only after offers, so the old one still fitted, and the copy passed for the original.

**Narrowed.** The stamp is renewed after a failure is recorded, and before its status shows. That shows only a copy which overwrites the stamp. One that keeps newer files still revives the put, which is open as [puts-47](puts-47.md).

**Test.** `a_copy_over_the_live_files_revives_no_put_that_failed_unoffered`.

**Cost.** One more synced write in `data_dir` for each failure, one after another.

**Found by.** A tester, on real processes.
