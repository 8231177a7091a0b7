# runtime-61: a single validator was refused with advice that cannot work

**Found by.** A report that a network of one validator never becomes ready since [claims](../claims.md).

**Showed.** The node and the builder end at their join, and say to lower `colluders_max`, even if that is 0. bb811bb2 does the same, so claims are not the cause (real processes, with the builder on the validator's key and on its own).

**Cause.** A network takes two validators by design, and that check shared its message with the one for too many colluders.

**Fix.** It has its own message.

**Test.** `a_single_validator_is_told_that_it_takes_two`.

**Cost.** None.
