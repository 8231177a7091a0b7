# custody-44: a member never confirmed a slot that its join had left out

**Showed.** Members passed by silence, and were killed before they had confirmed. Their clients announced that slot just after the join. They gave no outcome, so a fooled one would have raised no alarm (real, 256 nodes).

**Cause.** A node looked for an interrupted confirmation once, at the join, and only among the slots of the join.

**Fix.** It takes the newest verdict in its log, and waits until that slot is announced.

**Test.** `a_confirmation_is_resumed_if_its_slot_is_announced_only_after_the_join`.

**Cost.** None known.

**Found by.** A tester.
