# custody-16: handovers shut readers out of a held blob

**Showed.** While colluders accepted other blobs, a holder answered none of a reader's 500 requests (simulated).

**Cause.** Readers needed a whole blob in memory. There was one load in three seconds, and handovers always went first.

**Fix.** That of custody-17: readers no longer wait for those loads.

**Test.** `a_reader_is_served_while_colluders_accept_other_blobs`.

**Cost.** See custody-17.

**Found by.** The review of 2bef8d9.
