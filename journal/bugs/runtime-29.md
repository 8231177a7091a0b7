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

An independent check attacked this by reading: it stands only for a loss of power or a reboot. A process that is killed *before* the deadline, while its sync hangs, leaves no mark, and the next run makes that
"available" durable late and reports it (`killed_in_a_late_sync` kills only after the deadline). Left to try is a mark that is made before the record, is removed before that is told, and counts only in that boot and folder, so that it needs no sync.

**Test.** `killed_in_a_late_sync` and `an_available_that_is_marked_as_overdue_is_late_whenever_the_process_then_dies` for what is fixed.
`a_crash_just_after_a_late_sync_leaves_no_available` is marked as expected to fail.

**Cost.** One more thread in a node. The simulator and the devnet make no marks.

**Found by.** The review, as what runtime-6 leaves.
