# puts-31: a fresh backup revives a put that has failed

**Showed.** Three puts were queued in a backup, and then failed. The backup was restored at once without `data_dir`, and they were published behind a later put (real).

**Cause.** The failure was only in the archive and in `data_dir`, and both have lost it.

**Open.** What is left is exactly what a wipe leaves, after which the put must be offered. Failing both would undo the mirror. [puts-24](puts-24.md) limits this to puts of the last 55 minutes.

**Test.** `a_fresh_backup_revives_no_failed_put` is expected to fail.

**Found by.** A tester, on real processes.
