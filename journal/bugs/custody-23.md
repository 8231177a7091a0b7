# custody-23: one flipped bit lost a sole holder's whole blob

**Showed.** 255 of the file's 256 columns were sound, and the holder gave up all of them.

**Cause.** Half of the columns are only just enough, so the file had nothing to spare.

**Fix.** The file ends with two records of parity, the XOR of its even and of its odd columns. A load rebuilds any two neighbours from them, takes a
damaged manifest from the slot's band files, and writes the file anew. Serving the sound columns alone lost: it saves nothing where this is the only copy.

One altered byte in each of three columns still lost the file. So every form of a held blob now also ends with a trailer: eight blocks of Reed-Solomon parity for each 256 blocks of 4 KiB, and two copies of every block's checksum.
Any eight damaged blocks of a group are rebuilt, or three to seven in a group of under 57. More stripes of XOR lost, since two faults in one stripe defeat any number of them.
The records of parity stay, because they repair a burst of 128 KiB, and are all that older files have. No file survives every damage: beyond this, or with over 32 unreadable sectors, the blob is fetched again if anybody has it.

**Test.** `a_blob_outlives_a_flipped_bit_in_its_only_copy`, and `a_blob_outlives_a_flipped_bit_or_a_bad_sector_and_its_file_is_mended`. `crates/store/tests/stories/damage.rs` has three columns, every pair of sectors, and eight sectors in each MiB.

**Cost.** The format of a blob's file changes, and a full one is 4.3% longer, of which 3.5% are the trailer (derived). Each byte is encoded and hashed once more. A file in an earlier format is read, and written anew with its parity.

**Found by.** The review of 2bef8d9.
