# runtime-29: a crash just after a late sync leaves its "available" standing

**Showed.** The sync of an "available" ended late, and the power went before the log had struck it out. The next run reported it (a unit
test).

**Cause.** Nothing in the file tells a record whose sync was late from one that was on time and voted.

**Open.** A second record that says "on time" has to be durable before the vote, and its sync can be late in just the same way. Left
unsynced, a power cut can lose it after the vote, and striking the verdict out would then change it. So the verdict stands. It is true of
the blob, is not voted, and contradicts nothing, since the node answers 503 while a sync is overdue.

**Test.** `a_crash_just_after_a_late_sync_leaves_no_available`, which is marked as expected to fail.

**Found by.** The review, as what runtime-6 leaves.
