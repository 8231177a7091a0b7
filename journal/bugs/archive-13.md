# archive-13: `history_from` was ignored without `begin-ledger`

**Showed.** The gateway wanted every slot back to 0, and gave no Keccak 404 (real).

**Cause.** A missing origin counted as 0, and the earlier of the two was taken.

**Fix.** The first slot is the earliest of those that are known. Once the ledger is filled that far, `reach` records it.

**Test.** `history_from_begins_a_ledger_that_has_no_origin`.

**Cost.** None.

**Found by.** A tester, on real processes.
