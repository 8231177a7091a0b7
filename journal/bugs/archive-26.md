# archive-26: a put that is lost with both folders goes unreported

**Showed.** The archive and `data_dir` went back to the same moment. A later put got 503 after its hour, and no slot counted as damaged (simulated).

A tester lost the last hour's puts in three restores without `data_dir`, with health 200 (real, one run each):

- The backup was made under bb811bb2.
- The puts were a standby's, which had made no offer before the backup, and only the standby came back.
- The gateway was started on an empty archive, and sent a put, before the restore. Its new notes then reached past the backup's last offer.

**Cause.** Nothing that is left shows that the put was this gateway's. [archive-25](archive-25.md) copies the last hour whole, but knew only one sign of a loss: an own offer in the archive that the notes do not reach.

**Fix.** There are three more signs, in `last_offer/lost_notes.rs`.

| Sign | It covers |
|---|---|
| The note `stamp` has another birth time than it says. No copy keeps that time, and `chown` does not alter it. The stamp is made anew after offers, so `rsync` over a live folder replaces it too. | Both folders restored from copies. |
| The stamp names another archive. | A start before the restore. |
| The notes are new, the archive has a put, and the gateway has to write a later record from well before its join. | A backup of bb811bb2, and a standby. |

**Open.** The gateway has the same inputs as one that was only down, or is new, in these cases:

- The put is over an hour old. The log then only warns that a backup may lack older puts.
- `data_dir` goes back by a snapshot of its volume, which keeps birth times, or to a backup of bb811bb2, which has no stamp.
- `data_dir` is lost, and the backup has no offer of this gateway. Either it has no put at all, or another gateway has filled its ledger first.

To copy every blob of each downtime would cover the snapshots, but each restart would then archive other rollups' payloads for good. To copy the hour for every new gateway would cover the last case, at up to 10 GB for each that joins.

**Test.** `a_put_that_backups_of_both_folders_lack_is_saved_or_reported`, `a_backup_without_this_gateways_offers_loses_no_put_of_the_last_hour`, `a_copy_of_a_folder_is_told_from_the_original` and `no_history_with_restores_of_both_folders_and_many_lies_breaks_a_promise`.
`a_put_that_snapshots_of_both_folders_lack_is_saved_or_reported` is marked.

**Cost.** A move of `data_dir` to another volume, a change of archive, and a new gateway on an idle archive each copy up to an hour of blobs, which is 10 GB if all are full (derived). One more small file is synced in each slot with offers, beside the puts' own writes.

**Found by.** Reading, and then a tester.
