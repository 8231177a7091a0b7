# custody-74: a node that had been cut off said 200 without its undecided slots

**Showed.** With slow finality, a node came back from a partition, and said 200 with no backlog while it lacked those slots. When the only keeper's disk was then replaced, blobs were lost that the chain later accepted (real).

**Cause.** An undecided slot counted only after a restart, so that a builder who withholds cannot make everybody unready.

**Fix.** It is also awaited if nobody at all answered its repairs, from the moment that peers are heard again. Until then `/health` says that the node is cut off. Peers answer "absent" for an empty or withheld slot, so that is no builder's doing.

**Test.** `a_node_that_was_cut_off_waits_for_undecided_slots`, and `undecided_slots_without_a_blob_leave_a_running_node_ready`.

**Cost.** The node says 206 until it has caught up. Nodes that are cut off together and hear each other still cannot tell such a slot from an empty one among silent colluders, until the chain decides it.

**Second fix.** Two of four validators that were cut off together heard each other, and one was then ready without four of ten slots (in virtual time). [The rule for waiting](../repair.md#when-a-wait-ends) replaces the first fix. It also covers slots that the chain has rejected meanwhile, and a restart.
`nodes_that_were_cut_off_together_wait_for_undecided_slots` and `nodes_that_were_cut_off_together_wait_for_rejected_slots_through_a_restart` failed before.

**Found by.** A tester, on real processes.
