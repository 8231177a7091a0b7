# open-3: one altered byte lost a sole holder's log of pieces

**Showed.** A member streamed a blob, voted `held`, and was killed before the deadline. With one byte of the manifest in its file altered, nobody could read the
accepted blob (real).

**Cause.** A streamed blob is at first a log of its pieces, which had no parity and one copy of its header and manifest. So did its magic, each batch's length and index, and most pieces.

**Fix.** A whole log ends with two blocks of parity and a checksum for every 4 KiB, which go with its last sync. They cover every byte, whatever it means. Both forms of a blob's file
are now read by one function, so a log too is read around a bad sector, and a signer's read repairs what the store's does. A log of an earlier version is read as before, and takes a damaged manifest from the slot's band files.

To write only the manifest twice lost: it leaves the batches uncovered.

**Test.** `crates/store/tests/stories/damage.rs` alters bytes and sectors in each region of both forms.

**Cost.** A log is 0.2% and up to 12 KiB longer, and each of its bytes is hashed once and added to the parity once (derived). Damage to two blocks of one stripe still loses the file, as in [custody-23](custody-23.md).

**Found by.** The project's own records, and then a tester, on real processes.
