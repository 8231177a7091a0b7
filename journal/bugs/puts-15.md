# puts-15: after a rollback to bb811bb2, queued durable puts get 404

**Showed.** The older program skipped the files of the newer one (real).

**Cause.** Every ticket's name had a fourth part.

**Fix.** The name has it only for a payload that was published before.

**Test.** `a_first_put_has_a_name_that_the_last_release_reads`.

**Cost.** A rollback still hides such a second put until the next upgrade, and refills quotas.

**Found by.** A tester, on real processes.
