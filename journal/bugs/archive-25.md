# archive-25: a restore without `data_dir` lost puts that validators still had

**Showed.** A put was confirmed after a backup. The backup was restored a quarter of an hour later, with no `data_dir`. After the hour the put got 503, with no alarm (simulated).

**Cause.** Only the receipts in `data_dir` said which payloads the archive owed.

**Fix.** The archive has each gateway's last offer. If the notes do not reach that offer, they have been lost, and the gateway copies every blob of the last hour whole. It notes that, so a restart goes on with it.
To copy only the slots that have no record lost by argument: a live backup copies `slots/` after `blobs/` and `kept/`. [archive-26](archive-26.md) has what remains.

**Test.** `a_restore_without_data_dir_loses_no_put_of_the_last_hour` and `only_blobs_from_before_a_loss_of_notes_are_kept_whole`.

**Cost.** Each loss of `data_dir` adds up to an hour of blobs to the archive, even if that is intact. That is 10 GB if all are full (derived).

**Found by.** Reading: the manual admitted it.
