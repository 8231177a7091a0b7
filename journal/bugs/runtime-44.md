# runtime-44: a backup that is taken during a late sync tells "available", where the node told "late"

**Showed.** A folder was copied while the sync of an "available" was under way. That ended late, and the log told `late`. The copy told "available" (a unit test). No vote is cast on either.

**Cause.** The copy has the record, but neither the mark of [runtime-29](runtime-29.md), which is made at the deadline, nor the seal, which goes with no copy.

**Open.** No fix has been built. The copy is the same, byte for byte, as the folder after a sync that was on time, voted, and followed by a power cut. So the run that finds it must tell it. Two ways are left, and each changes the specification:

- The node could drop such a record, and never say `late` of it. The copy would still tell a late "available", as in runtime-29, but would contradict nothing. A member with a slow disk would then have no verdict, which the lab counts as a fault.
- A mark could be made before the record, and be removed before that is told. It would have to count only in a copy, and nothing tells an image of the disk from the disk after a reboot.

It takes a backup within that very sync, and a restore of it.

**Test.** `a_backup_that_is_taken_in_a_late_sync_tells_no_other_verdict`, which is marked as expected to fail.

**Cost.** None.

**Found by.** Our own reading, as a lead.
