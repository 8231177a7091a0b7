# custody-8: columns whose sync had failed counted as durable

**Showed.** A sync failed, the scrubber read the file from the system's cache, and the backlog went to 0. A power cut then lost the columns
(simulated).

**Cause.** The columns are written in place, to spare the deadline a sync, and the file stayed after a failure.

**Fix.** The store removes such a file. If that fails too, it reads the file as missing, and tries to remove it again at each slot. A process that is
restarted while the file can be neither synced nor removed still cannot tell it from a sound one.

**Test.** `columns_whose_sync_failed_are_written_again_although_they_can_be_read`.

**Cost.** None.

**Found by.** The review of 2bef8d9.
