# custody-23: one flipped bit lost a sole holder's whole blob

**Showed.** 255 of the file's 256 columns were sound, and the holder gave up all of them.

**Cause.** Half of the columns are only just enough, so the file had nothing to spare.

**Fix.** The file ends with two records of parity, the XOR of its even and of its odd columns. A load rebuilds any two neighbours from them, takes a
damaged manifest from the slot's band files, and writes the file anew. Damage to more columns (or, until custody-36, to the signature) still loses the file,
and the blob is then fetched again if anybody has it. Serving the sound columns alone lost: it saves nothing where this is the only copy.

**Test.** `a_blob_outlives_a_flipped_bit_in_its_only_copy`, and `a_blob_outlives_a_flipped_bit_or_a_bad_sector_and_its_file_is_mended`.

**Cost.** The format of a blob's file changes, and it is 0.8% longer (derived). A file in the first format is read, and written anew with its parity.

**Found by.** The review of 2bef8d9.
