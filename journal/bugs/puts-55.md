# puts-55: after a restore of both folders, a put from before the hour is published twice

It came with [the log of puts](../a-log-of-puts.md). 4bc85499 failed such a put, although it had been published.

**Showed.** A backup has a queued put, which is then published. 70 minutes later the archive goes back to the backup and `data_dir` is lost. The put is offered again, and gets a second copy (simulated).

**Cause.** The restored log lacks the window of the offer, and validators have deleted the slot, so the ledger cannot show it. The gateway took that for an outage before the offer.

**Fix.** An outage leaves the log's two copies at most one batch apart. A start that finds them otherwise logs a *setback*. An earlier put is then offered only once every slot since it came is known to lack it, and is `unknown` while one has no record.
A gateway with sources waits for those slots after every start, since they will come. An old put is also looked for in all the ledger since it came, where only the last hour was searched.

**Test.** `a_backup_from_before_the_hour_publishes_nothing_again`, `snapshots_publish_nothing_again_where_there_are_sources` and `a_retry_frees_a_line_that_a_wipe_and_a_long_stop_have_left_unknown`.
The first used to demand `published` of a gateway with no source, which nothing can give. It now demands `unknown` and one copy, over two starts, and `published` once there is a source.

**Cost.** If a folder is lost or restored *and* the ledger gets a gap, which takes a stop of over an hour, the whole queue waits for sources or for a retry of each put.

**Found by.** An independent check, which saw that the case had left its test.

## What is left, and why no design avoids it

Both folders go back to snapshots of one moment, from before the offer, and the gateway has no source. The manual's restore avoids that: it keeps the live `data_dir`, or begins with an empty one.

Assume:

1. A queued put that was never offered is published after an outage of any length, with no operator and no source.
2. No put is published twice.
3. After the custody period, nobody whom the gateway can ask has a slot's blob or table, or knows what was offered for it. A builder may have restarted or left. The chain has only its decision, which commits to the blob and does not show what is in it, if that has bytes that the gateway does not know.

In run A the gateway queues X, and its host stops before any offer. In run B both volumes are snapshotted at that point, the gateway goes on and publishes X, and the snapshots are put back. In both, it starts on a freshly booted host 70 minutes later.
Its folders are the same byte for byte, and by 3 nothing that it hears tells the runs apart. By 1 it publishes X in A, so it does in B, against 2.

So this is a limit only of the three together. To give up 1 makes the queue `unknown` after every long outage. To give up 3 has validators or the chain keep every table for good, which is what a source does.

**The statuses in run B.** The put is `queued` while it is offered, and then `published` with the second copy's commitment. Each is true of that copy, and the first commitment still names its blob. But a client that saw the first `published` sees it change.

`snapshots_from_before_the_hour_publish_nothing_again` is marked. Its folders keep no file times, as a snapshot of a volume shows none. A copy of both folders file by file, from one moment, does change those, and is not noticed either: [that guess was removed](../restores-without-guesses.md).

## An independent check

This judgement is model-labelled, and was made by reading.

**The proof stands on its three assumptions.** The third costs less to give up than it says. One counter for each gateway would do, kept by the chain or by any store that is not rolled back, and no table need be kept for good.

**The marked test lies outside it, in two ways.**

- The gateway starts again on the same boot. A note in the system's memory, like a validator's seal, would tell the runs apart.
- The blob has only the gateway's own three payloads. It could pack those, commit to them, and find that header among the decisions, as `listing_if_empty` does for an empty blob.

Another boot, and a stranger's payload in that blob, would bring it inside.

A restore with no reboot, and one file by file, stay bugs, since something could tell each from an outage.
