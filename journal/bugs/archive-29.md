# archive-29: a restore forgot how far back the ledger went

**Showed.** A gateway fetched history from a source, dropped the source, and had an earlier backup restored. Batches that it had served got 404 (real).

**Cause.** The reach was only in the archive, and went back with it.

**Fix.** It is noted in `data_dir` with the archive's identity, and read before any Keccak 404. The lost history is then a gap.

**Test.** `filled_history_is_not_denied_after_a_restore`.

**Cost.** Unknown Keccak commitments get 503 until a source has filled that gap again.

**Found by.** A tester, on real processes.
