# stake-5: a builder that was a validator seeded nothing to its own node

**Found by.** A tester, on real processes.

**Showed.** The builder had the number and key of a validator with 38% of the stake, and 60% kept silent. Every honest member said "unavailable", even of an empty blob.

**Cause.** A machine refused every datagram from its own number, since its own could have been reflected. So the builder never learnt its node's address, and shared that node's turns among the rest.
Its pace and its number of strands assume that 35% of the turns are honest, and here 3% were.

**Fix.** Between a node and its own builder, each direction has a secret of its own (`Channel::directed`). A reflected datagram so fails its MAC, and the rule against one's own number is gone.
The node greets its builder like any other, and is validated and seeded like any other. The builder still answers no hello, so it enters nobody's view.

**Tests.** `a_builder_seeds_its_own_node` and `datagrams_between_a_node_and_its_builder_cannot_be_reflected`, in `crates/protocol/tests/stories/stake_splits.rs`. The tester's case now passes on real processes.

**Cost.** One more hash for each datagram between the two. Both need the new program, and no other datagram changes.

**Not changed.** Discovery does not look for a machine's own number. So a builder that has just started needs one greeting from its node, which sends one before each of that builder's slots.
