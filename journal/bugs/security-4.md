# security-4: a builder turned nodes on a third party

**Showed.** A builder gave the chain a victim's address and sent `Fetch` from its own. 62,000 B made one node send the victim 1,179,000 B (unit test).

**Cause.** A node entered the chain's address of a builder as validated, though nobody had proven it.

**Fix.** That entry is gone. `Greet` and `Done` still go to the chain's address, and a builder that wants more proves its address by hellos. The lab's accomplices, who trust their builder, keep the entry behind `unsafe-switches`.

**Test.** `a_builder_cannot_turn_a_node_on_a_third_party`.

**Cost.** None.

**Found by.** The review.
