# open-1: a change of the gateway's key loses its queue

**Showed.** Durable puts that had got 202 were unknown after a start with a new key (real).

**Cause.** The folder of the notes was named for the key.

**Fix.** A gateway with no folder of its own uses the one that was last used for that chain. Receipts, disputes and quotas carry over too.

**Open.** A wiped `data_dir` still loses the queue, whose only copy it is. No fix was tried. Each payload would have to be in the archive before its 202, and gateways on one archive would have to agree on who takes over a lost one's queue.

**Test.** The case `gateway_changes_its_key`. `a_queued_put_outlasts_its_data_dir` is expected to fail.

**Cost.** None.

**Found by.** The project's own records.
