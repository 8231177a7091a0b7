# puts-55: after a restore of both folders, a put from before the hour is published twice

**Open.** It came with [the log of puts](../a-log-of-puts.md). 4bc85499 failed such a put, although it had been published.

**Showed.** A backup has a queued put, which is then published. 70 minutes later the archive goes back to the backup and `data_dir` is lost. The put is offered again, and gets a second copy (simulated).

**Cause.** The restored log lacks the window of the offer, and validators have deleted the slot, so the ledger cannot show it. That is exactly the state of a gateway that stopped for 70 minutes before it made the offer, whose queue must go on.

**Options.** Calling every put `unknown` unless each slot since it came is known to lack it avoids the second copy. It also stops the whole queue after any outage of over an hour, until sources or an operator settle it. So this is a choice between two promises, and not a limit.

**Test.** `a_backup_from_before_the_hour_publishes_nothing_again`, which is marked.

**Found by.** An independent check, which saw that the case had left its test.
