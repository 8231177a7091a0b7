# custody-72: a slot that never had a blob keeps a restarted node at 206 until it is final

**Showed.** Finality took 13 minutes, a builder missed a slot, and one of four validators was down. A node that restarted with a whole disk answered 206, with one slot owed, for all 180 s watched.
With all four up it was ready after 28 s, and bb811bb2 with one down after 47 s (real).

**Cause.** After a restart `Entry::is_owed` counts every undecided slot, even one with no header, until three misses. Since the fix of [custody-56](custody-56.md), a miss takes answers from four fifths
of the peers asked. The stopped validator is asked too, so every attempt ends unanswered.

**Fix.** A slot with neither a header nor a decision is only *awaited* (`archive/backlog.rs`). Three attempts that find nothing end that, if anybody answered or other lines came meanwhile. The strict rule stays for `lost_slots`, and an acceptance makes the slot owed again.

**Test.** `a_restart_is_ready_despite_an_empty_slot_and_a_stopped_peer`.

**Cost.** If all keepers of an undecided blob are down, a node that has never seen its header says 200 until the chain accepts it.

**Found by.** A tester, on real processes.
