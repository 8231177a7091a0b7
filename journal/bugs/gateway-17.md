# gateway-17: a decision on a skipped slot got into the ledger

**Showed.** The ledger had slot 9 after slot 5. After a restart it recorded a decision on 7, and then refused the true 9 (simulated).

**Cause.** `Ledger::compare` found a later record only in memory.

**Fix.** Before a record that skips numbers, an empty object in `skips/` names them. `compare` lists the few that could cover a slot, and
reads their records. The rounds add these objects to an older archive.

At first every new record waited for those listings, and a tester showed that slow ones delayed puts to 32 s or stopped them (real). The
chain skips no slot that it has announced, so such a slot then waited 250 ms for them at most (`a_store_that_lists_slowly_holds_up_no_put`). That let some in again, and
[gateway-46](gateway-46.md) has replaced the listings with reads.

**Test.** `a_decision_on_a_slot_that_the_ledger_shows_skipped_is_refused_after_a_restart_too`.

**Cost.** What gateway-46 says, and a new folder in the archive, which older versions ignore.

**Found by.** The review.
