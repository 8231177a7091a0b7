# puts-28: the queue of an archive that is mounted late is not read

**Showed.** A wiped gateway started on an empty mount point. The volume was mounted, and the note `archive` removed, as `/health` advised. Four queued puts got 404, and new puts overwrote their cells (real).

**Cause.** The mirror is read once in a run, but a run can adopt another archive.

**Done.** No cell is written to an archive that is known to be foreign. `/health` and the manual say to stop the gateway first, and the start then reads the queue.

**Open.** An archive that is adopted while the gateway runs is not read, and a put between the mount and the next check of the identity can overwrite a cell. A fix must merge two queues and read the last offer again. It has not been tried, for lack of time.

**Test.** `no_cell_of_a_foreign_archive_is_overwritten`. `a_queue_is_read_from_an_archive_that_is_mounted_late` is expected to fail.

**Found by.** A tester, on real processes.
