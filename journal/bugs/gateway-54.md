# gateway-54: a failed read of a skipped number left a slot damaged for good

**Showed.** A get named a number that the chain had skipped, while reads of that name failed. `damaged_slots` then stayed at 1 (simulated).

**Cause.** The get had the slot checked. The check found it settled and without a record, and took that for a loss.

**Fix.** A number that a later record shows skipped owes no record.

**Test.** `a_failed_read_of_a_number_that_was_skipped_leaves_no_slot_damaged`.

**Cost.** None.

**Found by.** A tester, by reading.
