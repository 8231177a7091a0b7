# custody-53: a restart says "confirmed" of a damaged blob that could not be marked

**Showed.** A load found a blob's file damaged beyond repair while the disk was full. After a restart the store listed the blob as confirmed (simulated). A node then says so until it next reads the file back.

**Cause.** The mark of [custody-51](custody-51.md) is a new file, and a full disk cannot make one. The node logs a warning, and tries again at the next load. A new run goes by the blob's label, which is sound.
By reading, there is no mark either if reads merely fail, or if both copies of the header's signature are damaged and nothing else.

**Open.** No fix has been tried. A new run could call every blob `pending` until it has read it back, which needs no mark, but puts off "confirmed" after every restart.

**Test.** `nor_is_one_that_was_found_damaged_on_a_full_disk`, which is marked. The other two ways have none.

**Found by.** Reading the fix of custody-51.
