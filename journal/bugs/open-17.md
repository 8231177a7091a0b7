# open-17: one spoilt table leaves a follower a gap

**Showed.** Unknown Keccak commitments got 503 at the follower, and 404 at its source (real gateways, with a scripted builder).

**Cause.** A spoilt column has no proof short of half of the extended grid, which nobody keeps after the hour.

**Open.** To keep such blobs whole would let a builder force 32 MiB a slot on every archive. To take the source's word would let it cause a 404. The operator can copy that slot's record from a trusted archive.

This is a choice of costs, and not a proven limit. Without more data the follower cannot tell the true table from one that leaves a payload out, by [archive-14](archive-14.md)'s argument. But a source could keep half of the extended grid of each such blob, or the follower could check the source's listings against a certified root, where settlement runs. Neither is built.

**Test.** `a_spoilt_table_leaves_a_follower_no_gap`, which is marked.

**Found by.** Reading, and then a tester, on real processes.
