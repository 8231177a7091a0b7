# custody-36: one flipped bit in the signature or the manifest lost the only copy of a blob

**Showed.** A sole holder restarted with a bit of the builder's signature flipped, and no reader got the blob (simulated). A bit of the manifest did the
same where the holder had no band file of the slot.

**Cause.** The parity of custody-23 covers only the columns. And the store, which has no keys, cannot see that a signature is damaged.

**Fix.** A blob's file ends with a second copy of the header and the manifest, and a hash of that header. A load takes the copy if it matches the hash,
and otherwise the first, and writes the file anew. The read of a single band compares the header with the one that was loaded.

**Test.** `a_blob_outlives_a_flipped_bit_in_the_signature_of_its_only_copy`, and `a_blob_and_its_signature_outlive_a_flipped_bit_in_any_byte_but_its_columns`.

**Cost.** The format changes: a file is longer by one manifest. An earlier file is read, and gains the copy at its first load. Until then it is as exposed as before.

**Found by.** A lead in this journal.
