# archive-19: a source could write 1 MB for each slot into a follower's archive

**Showed.** Three tables took 3 MB, and the follower served the junk on (real).

**Cause.** The check ignored the siblings of an empty blob, and took columns beyond the table's.

**Fix.** Both are refused.

**Test.** `a_table_with_more_than_its_proof_is_refused`.

**Cost.** None.

**Found by.** A tester, on real processes.
