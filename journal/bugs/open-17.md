# open-17: one spoilt table leaves a follower a gap

**Showed.** Unknown Keccak commitments got 503 at the follower, and 404 at its source (real gateways, with a scripted builder).

**Cause.** A spoilt column has no proof short of half of the extended grid, which nobody keeps after the hour.

**Open.** To keep such blobs whole would let a builder force 32 MiB a slot on every archive. To take the source's word would let it cause a 404. The operator can copy that slot's record from a trusted archive.

**Test.** `a_spoilt_table_leaves_a_follower_no_gap`, which is marked.

**Found by.** Reading, and then a tester, on real processes.
