# open-1: a change of the gateway's key, or a wiped `data_dir`, loses its queue

**Showed.** Durable puts that had got 202 were unknown after a start with a new key, or on an empty `data_dir` (real). A restored one lost those that came after its copy (simulated).

**Cause.** The folder of the notes was named for the key, and had the queue's only copy.

**Fix.** A gateway with no folder of its own uses the one that was last used for that chain. Receipts, disputes and quotas carry over too.
Each put is also in the archive before its 202, under the gateway's key, and a start brings back what `data_dir` lacks. [The decision](../a-queue-in-the-archive.md) says what that does not cover.

**Test.** The cases `gateway_changes_its_key` and `gateway_loses_its_queue`, `a_queued_put_outlasts_its_data_dir`, and the tests in `put_mirror.rs`. `put_model` no longer excuses a put that a restore has lost or reordered, and also wipes folders.

**Cost.** A 202 waits for the payload's upload to the archive, and a gateway whose archive takes no writes acknowledges nothing.

**Found by.** The project's own records.
