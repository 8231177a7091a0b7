# custody-95: a replayed decision ended the grace of the check `mtu`

**Showed.** In a run's first slot the builder may not know the node yet, so that slot must not fail the check. But it could, after any decision that the client repeated at the join (in a unit test).

**Cause.** Every decision counted as the run's first, also one on a slot that the run had not watched.

**Fix.** Only a decision on a watched slot, or a later one, ends the grace.

**Test.** `only_the_decision_of_a_watched_slot_ends_the_grace` failed before.

**Cost.** After a restart, a path that drops long packets is named one slot later.

**Found by.** Reading the fix for [outside-12](outside-12.md).
