# custody-96: `confirm = "always"` skips the slots that a node was down for

**Shows.** A node was down for three slots, which its client listed in the join. Seven slots later their accepted blobs were still `unconfirmed` (real, three nodes of three). Slots that a running node is told of late are confirmed.

**Cause.** `Node::joined` passes on only the slots that are still open, and `resume_confirmation` takes up only those with an "available". By reading, a member's confirmation after `unproven` is dropped at a restart too.

**Fix.** Such a node now confirms each accepted slot of the custody period that this run has not set out to confirm, newest first (`archive/blobs/missed.rs`). A slot whose blob is on the disk is left alone.

A join lists up to an hour. By reading, routine downloads of earlier slots get only scraps of time, and would end as "unconfirmed" of healthy blobs. As requests, all at once, they would take the link from the live slots.
So each is a request, and begins only while no other blob is wanted. A live slot waits for one of them at most.

**Cost.** Among full blobs on a usual link, one missed slot is confirmed in about six slots (simulated, scaled down). Meanwhile live slots are confirmed up to one download later.

Undecided slots, and a member's confirmation after `unproven`, are taken up after a restart only if the client asks.

**Test.** `a_node_that_confirms_every_slot_confirms_those_that_it_was_down_for` and `missed_slots_are_confirmed_among_full_blobs_and_cost_none_of_them`.

**Found by.** A tester, on real processes.
