# gateway-11: a step back of the clock hung a read

**Showed.** A clock was put back by two hours while a table was being read. A minute later that slot's payload was still not served (real).

**Cause.** The reader's patience and pacer ran on the wall clock, and the slot's record waited for it.

**Fix.** A reader goes by a monotonic clock. That holds for `get --slot` too. A reader now also has [a steady clock](../steady-clock.md) of its own, whoever drives it.

**Test.** The case `stepped_read`.

**Cost.** None.

**Found by.** The review.
