# runtime-29: a crash just after a late sync leaves its "available" standing

**Showed.** The sync of an "available" ended late, and the power went before the log had struck it out. The next run reported it (a unit
test).

**Cause.** Nothing in the file tells a record whose sync was late from one that was on time and voted.

**Narrowed.** The node no longer waits for the sync to end. At the deadline another thread marks the record as overdue, with an empty file that is named
after it, and a run that finds the mark strikes the record out. A marked record is never told, so to lose a mark changes nothing. That closes the case of a
process that is killed or stopped after the deadline, while its sync hangs. The opposite note, "on time", lost: a verdict would change if that note were lost.

**Open** if the machine loses power before the mark is durable, or the disk takes no mark either. The folder is then the same, byte for byte, as
after a sync that was on time and voted, and promise 3 forbids striking that one out. A second record that says "on time" has to be durable before the vote, and its sync can be late in just the same way. Left
unsynced, a power cut can lose it after the vote, and striking the verdict out would then change it. So the verdict stands. It is true of
the blob, is not voted, and contradicts nothing, since the node answers 503 while a sync is overdue.

**Narrowed again.** A process that was killed *before* the deadline left no mark, and the next run made its "available" durable late (real). Nor was a record marked whose sync had failed,
as a tester showed. Now the seal, which lies in memory outside the folder, says between the append and the telling by which uptime the record is due. The next run keeps the record if it is still in time, and otherwise drops it.
It is dropped and not called late, because a backup that was made between the two runs would tell it, and that must not change a verdict. The word is taken back before the record is told, and if that fails the
record is struck out. A power cut with no reboot does not touch it, and it is void beside any other file, so it cannot hit a verdict that was told.
It does not help a node with no place for its note, or one that is killed within the append itself.
A tester found that a run whose disk still failed forgot that word, so that the run after it told the record (real). The word now stays until the file is without the record.

**Test.** `killed_in_a_late_sync`, `killed_before_the_deadline`, `a_run_whose_disk_still_fails_leaves_word_that_an_available_was_never_told`, `an_available_whose_sync_has_failed_is_marked_at_its_deadline` and
`an_available_that_was_told_outlives_a_power_cut_with_no_reboot_whenever_notes_fail` for what is fixed.
`a_crash_just_after_a_late_sync_leaves_no_available` is marked as expected to fail.

**Cost.** One more thread in a node, and three writes to a tmpfs for each "available". The simulator and the devnet make no marks.

**Found by.** The review, as what runtime-6 leaves.
