# custody-96: `confirm = "always"` skips the slots that a node was down for

**Shows.** A node was down for three slots, which its client listed in the join. Seven slots later their accepted blobs were still `unconfirmed` (real, three nodes of three). Slots that a running node is told of late are confirmed.

**Cause.** `Node::joined` passes on only the slots that are still open, and `resume_confirmation` takes up only those with an "available". By reading, a member's confirmation after `unproven` is dropped at a restart too.

**Not tried.** A join lists up to an hour. By reading, routine downloads of earlier slots get only scraps of time, and would end as "unconfirmed" of healthy blobs. As requests they would take the link from the live slots.

**Test.** `a_node_that_confirms_every_slot_confirms_those_that_it_was_down_for`, marked.

**Found by.** A tester, on real processes.
