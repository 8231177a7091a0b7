# custody-41: a node with `holdable_bytes = 0` starved the downloads of other members

**Showed.** Asked by all members that it owed, in a live slot whose blob they could hold, it sent 40 pairs in 100 ms where any other node sent 258 (simulated, one node, a grid of 64).

**Cause.** A node gives downloads only 15% of its uplink if the blob is too long to be held in time, and judged that by its own limit.

**Fix.** With 0 it judges by its downlink, as it does by default. Any other value still stands for what members can hold.

**Test.** `a_node_that_holds_no_blobs_serves_the_members_that_do_as_fast_as_any_other`.

**Cost.** Such a node spends as much of its uplink on members as the others do.

**Found by.** A lead from reading.
