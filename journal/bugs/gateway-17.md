# gateway-17: a decision on a skipped slot got into the ledger

**Showed.** The ledger had slot 9 after slot 5. After a restart it recorded a decision on 7, and then refused the true 9 (simulated).

**Cause.** `Ledger::compare` found a later record only in memory.

**Fix.** Before a record that skips numbers, an empty object in `skips/` names them. `compare` lists the few that could cover a slot, and
reads their records. The rounds add these objects to an older archive.

**Test.** `a_decision_on_a_slot_that_the_ledger_shows_skipped_is_refused_after_a_restart_too`.

**Cost.** Four short listings for each new decision, and a new folder in the archive, which older versions ignore.

**Found by.** The review.
