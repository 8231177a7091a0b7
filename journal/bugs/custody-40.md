# custody-40: while a blob's sync hung, its confirmation had no outcome

**Showed.** The sync took 30 s, and the node said "pending" until then, where it promises a word by the slot's end (real).

**Cause.** A download whose last columns were with the disk had no time limit.

**Fix.** It gets 450 ms more, which is the time allowed for a verdict's sync. The node then says "unconfirmed", and "confirmed" when the disk has answered.

**Test.** `a_confirmation_whose_sync_hangs_has_an_outcome_at_the_slots_end_and_another_after_it`.

**Cost.** A client may hear two outcomes, as in admitted-11. The first may be those 450 ms late.

**Found by.** A tester.
