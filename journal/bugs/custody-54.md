# custody-54: no repair began on a chain whose deadline is near the slot's end

**Showed.** With slots of 6 s and a deadline of 4 s, a node never fetched the lines that it lacked (in virtual time). It would have had no rows, and a
wiped disk would have stayed empty. No release had this.

**Cause.** The archive keeps quiet during a live slot, and begins no repair within 1.5 s of the next. Less than 2.1 s from a deadline to the next
start left no moment for one.

**Fix.** The quiet time ends 2.4 s before the next one begins, at the latest.

**Test.** `lines_are_repaired_however_little_of_a_slot_follows_its_deadline`.

**Cost.** On such a chain, repairs share the link with the end of the live slot, and a node gets its row one slot late.

**Found by.** An independent check.
