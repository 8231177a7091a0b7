# archive-9: after a restore, the status of a published durable put is 404

**Showed.** The archive was restored, or lost or damaged one outcome. The payloads were repaired, and the status stayed 404 or 503 (real).

**Cause.** Outcomes had no second copy, and nothing checked them.

**Fix.** `data_dir` keeps a week of them. They are held against the archive at a start, in rounds, and when a status finds none.

**Test.** `outcomes_outlast_a_restore_of_the_archive` and `a_damaged_outcome_is_repaired_whether_or_not_anybody_asks`.

**Cost.** About 260 bytes in `data_dir` for each durable put (derived), and the reads of the rounds. Another gateway on that archive says 404 until the one that took the put has repaired it.

**Found by.** A tester, on real processes.
