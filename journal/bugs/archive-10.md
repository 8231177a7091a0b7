# archive-10: a dispute that fails to be written is forgotten

**Showed.** The consensus client contradicted a false record while `data_dir` was read-only for 3 s. After a later restart, confirmed puts got 404 (real).

**Cause.** `Ledger::dispute` wrote its note once, and ignored the outcome.

**Fix.** The note stays dirty until it is written, as in [archive-3](archive-3.md). `/health` is 206 meanwhile.

**Not covered.** A process that ends while its disk still fails loses the note. The 409 waits 2 s for it and no longer, because a validator's consensus client must go on.

**Test.** `a_dispute_is_written_when_the_disk_recovers`.

**Cost.** None.

**Found by.** A tester, on real processes.
