# archive-26: a put that is lost with both folders goes unreported

**Showed.** The archive and `data_dir` went back to the same moment. A later put got 503 after its hour, and no slot counted as damaged (simulated).

**Cause.** Nothing that is left shows that the put was this gateway's. The same holds without `data_dir` for a put that is over an hour old, or if the backup has no offer under the gateway's present key.

A tester lost the last hour's puts in three such restores without `data_dir`, with health 200 (real, one run each):

- The backup was made under bb811bb2.
- The puts were a standby's, which had made no offer before the backup, and only the standby came back.
- The gateway was started on an empty archive, and sent a put, before the restore. Its new notes then reached past the backup's last offer.

**Open.** Such a gateway has the same inputs as one that was only down. To copy every blob of each downtime would save the last hour's puts, but each restart would then archive other rollups' payloads. [archive-25](archive-25.md) does that where a loss shows.

**Test.** `a_put_that_backups_of_both_folders_lack_is_saved_or_reported`, which is marked.

**Found by.** Reading, and then a tester.
