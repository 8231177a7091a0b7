# custody-39: one blob that could not be read stopped the handover of all others

**Showed.** A member was the only holder of two blobs, and the first had three bad sectors. It never handed on the second, which died with it (real).

**Cause.** The takers of the first were never served and never dropped. So it stayed the blob that had been sent least, and took every load.

**Fix.** A failed load ends its handover's round. The next begins after 6 s, and that pause doubles with each failure in a row, up to two minutes.

**Test.** `blobs_that_cannot_be_read_do_not_keep_another_from_being_handed_on`.

**Cost.** A single failed read delays a handover by about 6 s, where it was 3.

**Found by.** A tester.
