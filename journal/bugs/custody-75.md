# custody-75: silent keepers made readable slots count as lost

**Showed.** Two of six validators started on new disks while the other four could not be reached. They counted readable slots as lost, and said 200 (real). So did five of six, while the one keeper was cut off.

**Cause.** Four fifths of the peers *asked* had to answer, and only those in the view are asked. That was the other empty disk. And where each band is a blob, the last fifth may have all of it.

**Fix.** An attempt shows absence only if the view also has four fifths of the slot's validators, by heads and by stake. Where each band is a blob, an accepted slot counts as lost only once every validator has answered some attempt.

**Test.** `validators_outside_the_view_count_as_silent`, and `one_silent_keeper_of_a_small_network_keeps_a_slot_from_counting_as_lost`.

**Cost.** With a thinner view, or one silent validator among under 256, a slot that is really lost keeps the node at 206 until its custody ends.

**Found by.** A tester, on real processes.
