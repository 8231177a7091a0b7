# runtime-54: with a long notice, a quick restart lost the open slot

**Found by.** Two testers, on real processes.

**Showed.** With 12 s of notice, members that were down for half a second had no verdict on the slot in progress.

**Cause.** The join took the newest listed slot for the open one, and that was already the next.

**Fix.** It takes on every listed slot whose deadline is ahead, oldest first.

**Test.** `a_short_break_lets_it_decide_the_open_slot_although_the_next_has_been_announced`.

**Cost.** None.
