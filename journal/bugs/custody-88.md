# custody-88: a restart waited again for every undecided slot without a blob

**Showed.** With 64 such slots, a restart took 63 to 71 s. Beside a stopped peer it was still at 206 after 300 s, where bb811bb2 took 48 s (real).

**Cause.** The folder's note of a denial, an empty file of columns, counted only for rejected slots.

**Fix.** The denial of an undecided slot leaves an empty `SLOT.denied`, which expires with the slot. With both files, a restart does not wait. A slot that the chain then accepts is owed as before.
To trust the file of columns alone lost, by reading: it is made before the slot, so a crash in a slot with a blob leaves one too.

**Test.** `a_restart_does_not_wait_again_for_undecided_slots_without_a_blob` failed before.

**Cost.** One empty file for each such slot, which bb811bb2 does not delete after a rollback. Slots that the folder has no note of, as on a new disk, still take three attempts each.

**Found by.** A tester, on real processes.
