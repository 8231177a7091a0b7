# custody-33: a sector that could not be read lost a held blob

**Showed.** A node restarted with the first sector of a confirmed blob unreadable. It said "unconfirmed", and never fetched the blob again (real).

**Cause.** Failed reads were counted only for a file that had shown its header. And one failed sector failed the whole read, so the parity of
custody-23 was never used for it.

**Fix.** Such a file is fetched again. A read that fails is made again sector by sector, with zeros for up to two that fail, and the parity then mends
those.

**Test.** `a_blob_that_cannot_be_read_at_a_restart_is_fetched_again`, and `a_blob_outlives_a_sector_that_cannot_be_read`.

**Cost.** Each failed read of a blob is followed by a slower one.

**Found by.** A tester.
