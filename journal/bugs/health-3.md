# health-3: a process that lacks its network key says 200

**Showed.** A builder said "ready" before each of nine slots, and lost them all.

**Cause.** Only the check `keys` knew, and `/health` did not read it.

**Fix.** `/health` is 206, with that reason, from the announcement of the first slot that needs the key.

**Test.** `missing_network_key`.

**Cost.** None.

**Found by.** A tester, on real processes.
