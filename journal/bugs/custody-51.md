# custody-51: a restart turned "unconfirmed" of a damaged blob back into "confirmed"

**Showed.** A node found a blob's file damaged beyond repair, failed to fetch it again, and said "unconfirmed". After a restart it said "confirmed" of those 1,000 bytes, until it next read them back (real).

**Cause.** Only the node's memory knew of the damage. A new run goes by the label at the start of the file, which was sound.

**Fix.** A load that finds such damage leaves an empty file `SLOT.damaged`, and syncs its name. A blob that has one is listed with no label, so it is `pending` until it has been read back, as one with a damaged label is.
The blob's file stays as it is. The mark goes when a load succeeds, when the blob has been fetched again, or with the slot's custody.

**Test.** `restart_after_damage`, and `a_blob_that_was_found_damaged_is_kept_and_is_not_confirmed_until_it_is_whole_again`.

**Cost.** A new kind of file, which earlier versions ignore and do not delete. By reading, there is no mark if the disk cannot make a file, if reads merely fail, or if both copies of the header's signature are damaged and nothing else.
A restart then says "confirmed" until the file is read back, as before ([custody-53](custody-53.md)).

**Found by.** A tester.
