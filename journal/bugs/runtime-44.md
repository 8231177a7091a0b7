# runtime-44: a backup that is taken during a late sync tells "available", where the node told "late"

**Showed.** A folder was copied while the sync of an "available" was under way. That ended late, and the log told `late`. The copy told "available" (a unit test). No vote is cast on either.

**Cause.** The copy has the record, but neither the mark of [runtime-29](runtime-29.md), which is made at the deadline, nor the seal, which goes with no copy.

**Fix.** [A record is never struck out](../records-and-votes.md), so a copy has the same record or none. Two other ways lost: to drop a late record leaves a member with a slow disk no verdict,
and a mark that counts only in a copy cannot tell an image of the disk from the disk after a reboot.

**Test.** `no_backup_or_crash_in_a_sync_tells_another_verdict`, and `late_available` on real processes.

**Cost.** That of [runtime-29](runtime-29.md).

**Found by.** Our own reading, as a lead.
