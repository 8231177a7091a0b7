# custody-15: after one failed save a custodian discarded handovers

**Showed.** The disk was full for one handover. The node accepted a second, and saved none of it (simulated).

**Cause.** The intake outlived the failed save, and no longer wanted the lines that it had handed over.

**Fix.** A failed save drops the slot's intake, so the next offer makes a new one.

**Test.** `a_custodian_whose_disk_was_full_for_one_handover_takes_the_next`.

**Cost.** None.

**Found by.** The review of 2bef8d9.
