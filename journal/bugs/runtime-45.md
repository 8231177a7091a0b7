# runtime-45: a note that could no longer be written gave no warning

**Showed.** The place of a node's note was made unfit after the start. The node said nothing (real), although each restart would then cost a slot.

**Cause.** The place was checked once, at the start, and not by writing. So a tmpfs that was full passed too. A full one harms only a note that is not there yet, or has been removed.

**Fix.** That check is gone. The first write that fails is logged, and so is the first after one that has worked.

**Test.** `note_that_fails_later`. It makes the place writable by others, since to fill a tmpfs takes one of its own.

**Cost.** None.

**Found by.** Our own reading, as a lead.
