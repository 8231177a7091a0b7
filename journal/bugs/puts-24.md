# puts-24: an old backup publishes durable puts again

**Showed.** An archive was restored without `data_dir` after 4,000 s. Three puts that were queued in the backup, and had been published since, were published again, behind a later put (real).

**Cause.** A start offered every cell that had a label, though the slots that could have taken it had left custody.

**Fix.** A put that only the archive has, and that is older than custody less five minutes, is recorded as dropped before its file is brought back. It is then `failed`, "may have been published", unless the archive has its success. [puts-31](puts-31.md) is what remains.

**Test.** `an_old_backup_publishes_nothing_again`.

**Cost.** A live archive looks like a backup. So the queue also fails if a gateway that lost `data_dir` stays down that long. So does a put that bb811bb2 queued, whose ticket has no time, if its file is lost.

**Found by.** A tester, on real processes.
