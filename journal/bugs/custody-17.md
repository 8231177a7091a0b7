# custody-17: a stranger who asked for other blobs shut readers out

**Showed.** Beside a stranger who asked for thirty other blobs, a holder answered 19 of a reader's 500 requests (simulated).

**Cause.** One blob at a time was in memory for askers, and the blobs took turns. No order helps, since the stranger looks like thirty readers.

**Fix.** At a blob's first request the store writes its other columns to a second file, which is not synced. From then on single bands are loaded from
the two, through the same lottery as a node's own. A bound on the number of such files lost: a stranger could then have them written over and over.

**Test.** `a_reader_is_served_beside_a_stranger_who_asks_for_thirty_other_blobs`, and
`every_band_of_a_blob_is_read_singly_whatever_becomes_of_its_other_half`.

**Cost.** A blob that anybody has asked for takes twice its size on disk. Its first request is told "busy" during a live slot.

**Found by.** The review of 2bef8d9.
