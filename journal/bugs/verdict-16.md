# verdict-16: a wrong UDP checksum was taken for a flood

**Showed.** 1,984 B from a stranger made a node send about 13,700 datagrams to its listeners. With a valid checksum it sent none (real).

**Cause.** The node took every rise in the kernel's count of drops for an overflow, and the kernel counts wrong checksums there too.

**Fix.** A rise counts only if the queue is a quarter full before this batch or was before the last. The node looks before every batch, and no longer only after a full one, which also shows an overflow by fewer than sixteen large datagrams.

**Test.** `tests/operator_cases/bad_checksums.py`, and `an_overflow_is_reported_though_fewer_datagrams_than_a_batch_fill_the_queue`.

**Cost.** One more system call for each short batch, which was not measured. Drops from a short queue, as when the whole host is out of memory for UDP, are not reported.

**Found by.** The review.
