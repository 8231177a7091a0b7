# custody-43: downloads took the link from each other, and healthy blobs were "unconfirmed"

**Showed.** With full blobs and `confirm = "always"`, a node that had left the set confirmed none of eight. A node that was asked for 39 slots from the oldest on called the oldest two "unconfirmed" (both real, scaled down).

**Cause.** A newer slot took the download at once, and what had come was dropped. A node outside the set kept its link quiet for a roll call that it does not have, which left under 8 s for a blob that takes 8.5.
And the 24 s of a slot that had lost the download ran on.

**Fix.** Outside the set a node pauses only until 2 s into the slot. A download that is half done gets 3 s to finish, unless the node is a member of the newer slot, and that is under 3.3 s old. A slot's time stands still while another has the download.

**Test.** `a_node_outside_the_set_confirms_full_blobs_in_a_row`, `a_download_that_is_nearly_done_is_not_dropped_for_the_next_slots` and `slots_that_are_asked_for_from_the_oldest_on_are_all_confirmed`.

**Cost.** A newer slot's download can begin 3 s later. A link that has less time in each slot than a blob takes still falls behind, and this fix made that worse: see [custody-45](custody-45.md).

**Found by.** A tester.
