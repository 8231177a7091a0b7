# custody-75: a partition at the start made readable slots count as lost

**Showed.** Two of six validators started on new disks while the other four could not be reached. They counted readable slots as lost, and said 200 (real).

**Cause.** Four fifths of the peers *asked* had to answer, and only those in the view are asked. That was the other empty disk.

**Fix.** An attempt shows absence only if the view also has four fifths of the slot's validators, by heads and by stake.

**Test.** `validators_outside_the_view_count_as_silent`.

**Cost.** With a thinner view, a slot that is really lost keeps the node at 206 until its custody ends.

**Found by.** A tester, on real processes.
