# puts-25: an upgrade after a rollback publishes puts that had failed

**Showed.** Three queued puts failed under bb811bb2 after a rollback. After the next upgrade they were published (real).

**Cause.** That version empties no cell, and its failures name no ticket. A start took the cells for lost files.

**Fix.** A put that comes after a failure of its payload leaves `puts/retried/` with its ticket before the 202. If a put has no file and no such object, a failure in the archive is its own.

**Not covered.** A put that repeats a failed one, and then fails under bb811bb2 too, is offered after the upgrade, as in [puts-2](puts-2.md).

**Test.** `a_failure_under_the_last_release_stands_unless_the_put_is_repeated`.

**Cost.** One more read for each put, beside its upload. If another gateway has failed the same bytes meanwhile, a put that loses its file fails with that cause.

**Found by.** A tester, on real processes.
