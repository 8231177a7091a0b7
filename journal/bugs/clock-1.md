# clock-1: a member whose clock was put back in a slot lost its vote

**Showed.** A member's first requests for samples were lost, and at 700 ms its clock, which had been 2.8 s ahead, was put right. It did not vote (story).

**Cause.** The next round of requests was due at a time of the wall clock, and so came 2.8 s late.

**Fix.** [The steady clock](../steady-clock.md).

**Test.** `a_member_whose_clock_is_put_back_in_a_slot_asks_again_in_time`.

**Cost.** None measured.

**Found by.** An audit of every timer.
