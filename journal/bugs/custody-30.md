# custody-30: after a failed save a node denied lines that it had had all along

**Showed.** One read of a band failed, and the repair's save of it failed too. The old file was sound, and the node said "absent" (simulated).

**Cause.** A failed save took its lines out of the inventory, as if the file had not been there before.

**Fix.** After a failed save the file is read again, at the next request or slot, and nothing is denied until then. A file whose new name has failed
to be synced is not read back until a sync of the folder has succeeded.

**Test.** `no_blob_is_lost_and_no_answer_is_wrong_in_seeded_histories`, with `SEEDS=685..686`.

**Cost.** One more read after each failed save.

**Found by.** The seeded histories of custody.
