# runtime-37: a member that had seen two headers voted "available" after a quick restart

**Showed.** A builder signed two headers before its slot's start, and a member logged both. It was restarted a second before the start, and then said "available" and voted (real). It came with the fix of [runtime-30](runtime-30.md).

**Cause.** Proof against the builder waits in memory until the slot starts, and the run that went on with the tenure began the slot afresh.

**Fix.** A run that gets such proof, of two headers or of a bad encoding, renews its tenure at once, with a first slot above that one. So the next run sits the slot out. To read the evidence back lost, since a
bad encoding leaves none, and the file waits behind custody. A wrong number must not outlast a restart, so the next run cuts that first slot down to what its join lists.
It used to do so at once, with a margin of one number, and a tester got the vote back with a join that lagged and a number that was skipped (real). It now waits 12 s, by when every slot that was open is over. A run that has seen only one header leaves no word of it.
Since [runtime-42](runtime-42.md) the slot is barred by a request of its own, and not by a renewal.

**Test.** `a_member_that_has_seen_two_headers_does_not_say_available_after_a_short_break` and `a_slot_that_the_last_run_has_barred_stays_barred_whatever_the_join_lists`.

**Cost.** A member that is restarted between the proof and its verdict has none on that slot, which means "unavailable" too.

**Found by.** A tester.
