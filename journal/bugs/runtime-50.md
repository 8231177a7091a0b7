# runtime-50: in the example chain, a builder that became a validator ended all blobs

**Showed.** The validators endorsed a list with their builder in it. No slot had a blob after that, even once the change was taken back, and a restarted node was never joined (real).

**Cause.** The client named every builder under `builders`, also one that was in the set. A node refuses a number that is in a set twice, and every join lists all sets.

**Fix.** Each set names only the builders that are not in it.

**Test.** `tests/real-chain-builder`.

**Cost.** None.

**Found by.** A tester.
