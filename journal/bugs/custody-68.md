# custody-68: one spoilt column kept its custodians unready

**Showed.** A builder spoilt one parity column of an accepted blob. Six honest nodes that held the blob answered 206 for as long as they were watched (real).

**Cause.** They owed a column that nobody can have, until enough peers had said "absent" to call the slot lost. Silent cheap keys prevented that, and "lost" would have been wrong too, since the blob can be read.

**Fix.** A line that fails by its own proven cells, or as worked out from the whole blob, is neither owed nor lost.

**Test.** `a_forged_column_is_neither_owed_nor_lost`.

**Cost.** The line is still missing, which is [admitted-9](admitted-9.md).

**Found by.** A tester, on real processes.
