# archive-1: puts were confirmed into an empty folder while the volume was not mounted

**Showed.** A gateway confirmed 8 puts with `/health` 200. With the volume back after custody, all got 503 (real).

**Cause.** Nothing tied `data_dir` to one archive.

**Fix.** An archive has an `identity`, which the gateway notes. On another one it confirms and denies nothing, until the note is removed. See [the decision](../an-archive-describes-itself.md).

**Test.** `hard_cases/archive/identity.rs`, and the case `archive_rolled_back`.

**Cost.** One more read before a confirmation, which puts share, and one in each slot. An archive that was really lost takes a step by its operator.

**Found by.** A tester, on real processes.
