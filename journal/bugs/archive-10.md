# archive-10: a dispute that fails to be written is forgotten

**Showed.** The consensus client contradicted a false record while `data_dir` was read-only for 3 s. After a later restart, confirmed puts got 404 (real).

**Cause.** `Ledger::dispute` wrote its note once, and ignored the outcome.

**Fix.** The note stays dirty until it is written, as in [archive-3](archive-3.md). `/health` is 206 meanwhile.

**A second fix.** A process that ended while its disk still failed lost the note, as did a wipe (simulated). Disputes now also go to the archive, under the gateway's key, and are read from there before any 404.
The test is `a_dispute_outlasts_a_data_dir_that_fails_or_is_lost`. If both stores fail until the process ends, there is nowhere to write. The 409 waits 2 s and no longer, because a validator's consensus client must go on.

**Test.** `a_dispute_is_written_when_the_disk_recovers`.

**Cost.** One read at a start, and a write in each slot while there is a dispute. A wipe no longer ends one, and a restore can bring one back. The client ends it by giving that slot's true decision.

**Found by.** A tester, on real processes.
