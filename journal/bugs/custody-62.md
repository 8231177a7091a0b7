# custody-62: repair never decoded

**Showed.** A validator with 95% of the stake got a new disk. Two minutes later it still lacked the 12 to 36 columns of each slot that nobody else kept, although every blob could be read, and although it had confirmed one (real).

**Cause.** A column was sought only from its own band, and in the rows.

**Fix.** Whenever a node has half of a blob's columns, in a repair, in its own bands or in a held blob, its workers compute the lines that it lacks. If the usual ways fail, a repair fetches any half of the columns.
To confirm the blob instead lost: it tells the client of a confirmation that nobody asked for, and keeps 64 MiB for each slot.

**Test.** `crates/store/tests/repairs/ways.rs`. The real run has yet to show the fix: on eight shared cores, its 128 processes accepted no long blob (one run).

**Cost.** One repair at a time may hold half of a blob in memory.

**Found by.** A tester, on real processes.
