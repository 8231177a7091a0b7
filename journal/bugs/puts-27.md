# puts-27: a start takes an unreadable cell for an empty one

**Showed.** After a wipe, the store answered 503 for two cells for 15 s. Their puts got 404 or were `failed`, and the cells were used again (real).

**Cause.** Two failed reads counted as a loss.

**Fix.** A start tries such cells for five minutes. [puts-32](puts-32.md) is what remains.

**Test.** `an_unreadable_cell_is_waited_for`.

**Cost.** A cell on a bad sector holds up all puts for five minutes after a start, even if `data_dir` is whole.

**Found by.** A tester, on real processes.
