# custody-59: with a deadline near the slot's end, every row was late

**Showed.** With slots of 6 s and the default deadline, no row was on disk before the next slot, and 56% of healthy nodes' answers were 206 (real).

**Cause.** A slot's first repair waited for the end of its grace period, and no repair began within 1.5 s of the next slot.

**Fix.** A repair may begin at any time outside a live slot, since it now pauses for one and loses nothing. Where time is short a row's fetch begins at the deadline, and it has 2.4 s even if the next slot begins meanwhile.
To begin before the deadline lost, since it would share the link with the verdict.

**Test.** `rows_are_on_disk_before_the_next_slot`, under ten timings and in two sizes.

**Cost.** On such a chain, a row that needs a second round shares the link with the start of the next slot.

**Found by.** A tester, on real processes.
