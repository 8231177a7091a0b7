# open-1: a change of the gateway's key loses its queue

**Showed.** Durable puts that had got 202 were unknown after a start with a new key (real).

**Cause.** The folder of the notes was named for the key.

**Fix.** A gateway with no folder of its own uses the one that was last used for that chain. Receipts, disputes and quotas carry over too.

**Test.** The case `gateway_changes_its_key`.

**Cost.** None. A wiped `data_dir` still loses the queue, whose only copy it is.

**Found by.** The project's own records.
