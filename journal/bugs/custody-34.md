# custody-34: a flipped bit in a blob's header made a restarted node say "unconfirmed"

**Showed.** A node had the only copy of a confirmed blob, and a bit of the header's commitment flipped while it was down. It said "unconfirmed" after
24 s, and mended the file only when the scrub came to it, after 72 s with six blobs (real). The fix of custody-32 had brought this in.

**Cause.** A listing gives the commitment unchecked. The ID that followed from it was not the stored one, so the file counted as another chain's.

**Fix.** Such a file is read back before any other. The load mends a damaged header from the band files, and refuses another chain's blob.

**Test.** `a_blob_with_a_flipped_bit_in_its_header_is_mended_before_it_is_given_up`. In the tester's case the blob was mended and "confirmed" after 0.2 s (real).

**Cost.** One load for each such file, 3 s apart and outside live slots. Many at once outlasted the 24 s (custody-35). Until its load the node cannot tell
the file from another chain's, and says "pending", as it does of damage in a column. The tester's script allows nothing but "confirmed", and
still fails for those 0.2 s.

**Found by.** A tester.
