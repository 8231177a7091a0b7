# runtime-7: a member that was back before the deadline recorded nothing

**Showed.** Two members with kept disks were joined again at −5.0 s and +0.2 s. Both answered 404 at 6 s (real processes).

**Cause.** The restart guard ruled out every slot that the join listed, whatever the log held.

**Fix.** The open slot is decided if the log is the original and ends with the slot before, and either the slot has yet to start, or a run
on this log had taken it on. To go by the log's last slot alone lost: a copy from the same slot, or a damaged last record, would have hidden
a verdict. So after each change the log notes its file's inode, length and time of change, and the boot's ID, in `verdicts.seal`. No copy
has those. A log that fails this test, or has dropped bytes, is in doubt until it has recorded a verdict itself. The first form of this
lacked the last condition, and a tester broke it: a folder was set aside, an empty one decided the slot, and the first was put back and
decided it otherwise (real processes). The documents' rule that no listed slot is decided now has this exception.

That rule has since been replaced by the one of [runtime-30](runtime-30.md), and so have the cases under **Cost**.

**Test.** `restarted_member`, `folder_put_back`, the stories in `resuming.rs`, and `only_the_very_file_that_a_node_left_is_taken_for_the_original`.

**Cost.** Two unsynced writes in each slot. A member still sits out the open slot wherever a verdict on it may have been lost: after a
reboot, with a copied or empty folder, if it has no verdict on the slot before, or if it was away from the announcement until after the
start. A file system that is rolled back in place within the slot, with no reboot, is not noticed.

A member that resumes a slot draws new samples and opens a new window, so each restart within a slot is one more try at the chance of 1e-9.
The lab's check `sampled` demanded one draw in a slot, and so failed 4 of 96 random runs (simulated). It now demands one in the life that gives the verdict.

**Found by.** The review.
