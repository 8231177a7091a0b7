# runtime-59: after a skipped slot, a second process ends the first

**Showed.** A twin joined while the chain skipped one slot. The established node exited with status 2, and the twin ran on, in 3 of 3 runs. bb811bb2 does the same.

**Cause.** `Claimant::begin` takes a gap of 1.75 slots between announcements for a client that had moved to a standby, and makes its node the junior. A node cannot tell that from a skipped slot.

**Fix.** After a gap a node keeps its rank. It becomes the junior only if a rival has claimed a later slot than it has, which a standby that took over has, and a twin that has just joined has not.

**Cost.** If the first node's client announces the slot after a gap over a second later than the twin's, the twin claims that slot and stays. Only one of them decides it.

**Test.** `twin_in_a_skipped_slot`, which has lost its mark, and `a_second_process_that_joins_while_the_chain_skips_a_slot_gives_way`. `a_process_whose_client_comes_back_gives_way_to_the_standby_that_has_taken_over` guards the other side.

**Found by.** A tester, on real processes.
