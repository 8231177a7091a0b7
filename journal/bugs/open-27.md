# open-27: a builder that splits two headers cleanly leaves no evidence at any node

**Found by.** The project's own records.

**Showed.** Half of the nodes get one header and half another, as pages that nobody passes on. No node has both (virtual time).

**Cause.** Peers do not show each other their headers.

**Fix.** Polls and vouches carry a header's tag. After the live slot a node asks the peers that named another for one page each, which has their signed header (`archive/rivals.rs`). A network without a roll call has no polls,
so there a node asks any peers, if the chain does not accept its header. An honest slot that is accepted costs nothing.

It waits for the end of the live slot, and not only for the verdict. A page that came earlier would go to the live slot, where it could override a verdict that is on its way to the disk, and it would share the link with late samples.

**The attack on it.** Colluders name false headers, to waste requests and signature checks, or to hide the peers that have a true second one. A node asks each peer once, in a secret order, one in 20 ms and 64 at most: about 90 kB and 64 checks in a slot (derived).
If 6,000 lie and 400 honest peers have the second header, each node that hears them all finds it with a chance of 98% (derived), and one node is enough. A second header that very few have is found by those few, since nearly every honest peer then differs from them.

**What remains.** A node needs its own manifest to take part, and forgets its suspects at a restart. Wrong rows leave no evidence, and cannot cause a wrong "available".

**Test.** `a_builder_that_shows_each_node_one_of_two_headers_leaves_evidence`, which now runs 1.5 s beyond the deadline, and `crates/protocol/tests/custody/rivals.rs`.
