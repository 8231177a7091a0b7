# archive-26: a put that is lost with both folders goes unreported

**Showed.** The archive and `data_dir` went back to the same moment. A later put got 503 after its hour, and no slot counted as damaged (simulated).

A tester lost the last hour's puts in three restores without `data_dir`, with health 200 (real, one run each):

- The backup was made under bb811bb2.
- The puts were a standby's, which had made no offer before the backup, and only the standby came back.
- The gateway was started on an empty archive, and sent a put, before the restore. Its new notes then reached past the backup's last offer.

**Cause.** Nothing that is left shows that the put was this gateway's. [archive-25](archive-25.md) copies the last hour whole, but knew only one sign of a loss: an own offer in the archive that the notes do not reach.

**First fix.** Three more signs of a loss: a file's birth time, a stamp that named another archive, and an archive that seemed unattended. A snapshot of `data_dir`'s volume showed none of them, and the last caused [archive-48](archive-48.md).

**Fix.** [Nothing detects a restore any more.](../restores-without-guesses.md) Puts are listed in a namespace of their archive's, and every start copies what the last hour's blobs list there, and in the namespaces of its log.

**What is left.** Three kinds of put can still be lost when both folders go back past them.

| Put | Why | What covers it |
|---|---|---|
| Its hour ended before the start. | No design can save it: validators have dropped it, and both copies were destroyed. | The ledger has a gap from the backup on, which is reported, unless the backup has later records than payloads. Sources give the bytes if they have them. |
| It was confirmed from a listing outside the namespace: another archive's, an earlier version's or a dishonest builder's. | No table names this archive. | `archive.everything` for one start copies it. |
| Its namespace was first used after the backup. | The restored log does not name it. | `archive.namespaces`, or `archive.everything` for one start. |

The last two are a choice, and not a proven limit. The gateway's inputs are those of a run in which the payload was only another rollup's, so a design that saves them must copy every blob of the hour at every start, up to 10 GB each time (derived), or have each put listed twice.

**Test.** `a_put_that_snapshots_of_both_folders_lack_is_saved`, which failed before, `a_backup_without_this_gateways_offers_loses_no_put_of_the_last_hour`, `the_longest_puts_outlast_snapshots_of_both_folders`, `no_history_with_restores_of_both_folders_and_many_lies_breaks_a_promise`, and the case `archive_rolled_back`.

**Found by.** Reading, and then a tester.

## An independent check

This judgement is model-labelled, and was made by reading.

**The first kind stands,** as a loss: no design serves bytes of which every copy is gone. That it can go *unreported* is not proven, since a record that lists the put in the archive's namespace shows the loss.
The other two kinds are no limit, as this file says. None of the three has a marked test.
