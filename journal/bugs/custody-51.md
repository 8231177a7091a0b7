# custody-51: a restart turned "unconfirmed" of a damaged blob back into "confirmed"

**Showed.** A node found a blob's file damaged beyond repair, failed to fetch it again, and said "unconfirmed". After a restart it said "confirmed" of those 1,000 bytes, until it next read them back (real).

**Cause.** Only the node's memory knew of the damage. A new run goes by the label at the start of the file, which was sound.

**Fix.** A load that finds such damage leaves an empty file `SLOT.damaged`, and syncs its name. A blob that has one is listed with no label, so it is `pending` until it has been read back, as one with a damaged label is.
The blob's file stays as it is. The mark goes when a load succeeds, when the blob has been fetched again, or with the slot's custody.
[custody-53](custody-53.md) has since replaced the mark, which a failing disk could not write: every blob is now `pending` until it has been read back.

**Test.** `restart_after_damage`, and `a_damaged_blob_is_kept_and_is_confirmed_once_it_is_whole_again`.

**Found by.** A tester.
