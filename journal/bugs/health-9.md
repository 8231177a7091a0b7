# health-9: a node outside the set is ready without any peer

**Showed.** Beside four validators, a node that was in no set answered 200 with no peers (real). Nothing can be read through such a node.

**Cause.** It counted itself among the validators that it knows. With four or fewer, that alone passes for enough. A gateway that is no validator did the same (by reading).

**Fix.** Those two count only their peers.

**Test.** `outsider_without_peers` in `tests/operator_cases` failed before.

**Cost.** They need one more peer to be ready.

**Found by.** A tester, as a lead.
