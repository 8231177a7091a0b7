# archive-1: puts were confirmed into an empty folder while the volume was not mounted

**Showed.** A gateway confirmed 8 puts with `/health` 200. With the volume back after custody, all got 503 (real).

**Cause.** Nothing tied `data_dir` to one archive.

**Fix.** An archive has an `identity`, which the gateway notes. On another one it confirms and denies nothing, until the note is removed. See [the decision](../an-archive-describes-itself.md).

**Test.** `hard_cases/archive/identity.rs`, and the case `archive_rolled_back`.

**Cost.** One more read before a confirmation, which puts share, and one in each slot. An archive that was really lost takes a step by its operator.

**A second fix.** An archive that lost `identity` got a new one, unless its origin showed which it was, and its gateways then disowned it (simulated). Each identity now has a mark, `identities/N`, which only its removal can undo.
The test is `an_archive_that_loses_its_identity_stays_in_use`. The seeded histories now take the operator's step only after the archive or the notes were replaced, a mark was removed, or the identity and every record were.
They then found that a damaged identity could pass for an empty archive (seed 341), which is fixed. The cost is one more read in each slot.

**Found by.** A tester, on real processes.
