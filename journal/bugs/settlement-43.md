# settlement-43: skipped slot numbers hold a handover for many terms

**Showed.** With terms of 25 s and skips of 300 numbers, a restarted relay left the contract up to two terms behind for minutes (real).

**Cause.** The wait for an earlier root's finality, of [settlement-9](settlement-9.md), took a term's length from its slot numbers.

**Fix.** The wait is at most a quarter of the longer of the last two steps from one term's expiry to the next, and still at least 24 s. Expiries that do not grow tell nothing, and the slot numbers then decide as before.

**Since.** That rule is gone, now that [the contract keeps every unexpired term](../every-unexpired-term.md).

**Test.** `skipped_slot_numbers_hold_no_handover_beyond_a_short_term`, in the relay's stories.

**Cost.** Such terms are now as open to settlement-9 as other short ones.

**Tried.** A first fix cut the wait only once the next term was over too. The contract then stayed a whole term behind, and the tester's run still failed.

**Rejected.** One step alone would cut a long term's wait whenever a chain shortens its terms' validity.

**Found by.** A tester, on real processes.
