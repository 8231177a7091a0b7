# runtime-59: after a skipped slot, a second process ends the first

**Open.**

**Showed.** A twin joined while the chain skipped one slot. The established node exited with status 2, and the twin ran on, in 3 of 3 runs. bb811bb2 does the same.

**Cause.** `Claimant::begin` takes a gap of 1.75 slots between announcements for a client that had moved to a standby, and makes its node the junior. A node cannot tell that from a skipped slot.

**Untried.** Give way only to a rival that has claimed a slot within the gap.

**Test.** `twin_in_a_skipped_slot`, which is marked.

**Found by.** A tester, on real processes.
