# puts-28: the queue of an archive that is mounted late is not read

**Showed.** A wiped gateway started on an empty mount point. The volume was mounted, and the note `archive` removed, as `/health` advised. Four queued puts got 404, and new puts overwrote their cells (real).

**Cause.** The mirror is read once in a run, but a run can adopt another archive.

**Fix.** A run that has used one archive does not adopt another in which its key has a cell in use. It confirms and denies nothing until it is restarted, which is what `/health` and the manual ask for. The start then reads the queue. No cell is written to an archive that is known to be foreign, and a repeated try checks the identity first.

**Not built.** Merging the two queues in a run. The ledger and the last offer would still be those of the stand-in, so the recovered puts could not safely be offered.

**Not covered.** A mount between a put's check of the identity and its first write. `a_mount_amid_a_put_overwrites_no_queued_one` was expected to fail. A further check would narrow that gap, but not close it.

**Test.** `no_cell_of_a_foreign_archive_is_overwritten` and `a_queue_is_read_from_an_archive_that_is_mounted_late`. The second had demanded a status without a restart. It now demands that a status and a new put are refused, and the whole line in order after a restart.

**Cost.** Removing the note is not enough for such an archive.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. No name of a batch or a spool is used twice, and a batch is created only if absent. An archive without an identity takes nothing. The test is now `a_mount_amid_a_put_overwrites_no_queued_one`.
