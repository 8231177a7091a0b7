# runtime-57: on a read-only tmpfs, a restarted node decided a slot that it had barred

**Found by.** A tester, on real processes.

**Showed.** A member saw two headers while its tmpfs and its data folder were read-only. It served the evidence, was restarted, and decided that slot.

**Cause.** The bar could be neither written nor could the old note be removed, and the next run believed that note.

**Fix.** A note counts only if it can be written again. And since [runtime-56](runtime-56.md), proof is shown only once it is in the folder, where every later run finds it.

**Test.** `a_note_that_cannot_be_written_again_ends_the_tenure`.

**Cost.** A restart beside such a tmpfs costs the open slot, as the log already warned.
