# custody-53: a restart says "confirmed" of a damaged blob that could not be marked

**Showed.** A load found a blob's file damaged beyond repair while the disk was full. After a restart the store listed the blob as confirmed (simulated). A node then says so until it next reads the file back.

**Cause.** The mark of [custody-51](custody-51.md) is a new file, and a full disk cannot make one. The node logs a warning, and tries again at the next load. A new run goes by the blob's label, which is sound.
By reading, there is no mark either if reads merely fail, or if both copies of the header's signature are damaged and nothing else.

**Fix.** The mark is gone. A blob counts as held only if this run has written it or read it back, so nothing has to be written to a failing disk. Until then it is `pending`, and is served
and handed on as before, since each load checks it. A blob is read ahead of its turn if a client asks about it, by `GET` or `POST`, or if its slot is live. No download replaces it meanwhile.

*Considered: read all blobs first.* An hour of full blobs takes over 15 minutes at one load in 3 s (derived), and would have kept every handover waiting.

**Test.** `crates/store/tests/keeping/reading_back.rs` has all three ways, and `restart_after_damage` runs on real processes.

**Cost.** After a restart the first answer about a blob is `pending`, and "confirmed" follows a load later. Clients get that event for every blob on the disk. Old `SLOT.damaged` files are ignored, and deleted with their slots.

**Found by.** Reading the fix of custody-51.
