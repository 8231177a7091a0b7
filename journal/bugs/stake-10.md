# stake-10: a node counted a "yes" that was given under other terms

**Showed.** Among 100 equals who run `colluders_max` 0.1, one node with 0.34 passes its count at 0.55 of the stake. A builder with 34% who withholds the blob gets it 0.59 to 0.62, in 5 deals of 5 (derived, from the check's own model).
So a stricter setting made a node less safe. A client that dropped `lanes_max` came within 0.005 of its limit.

**Cause.** In version 2, `colluders_max`, `lanes_max` and the stakes decide how many lanes a validator keeps. A listener took each "yes" for the lanes that its own terms give. A poll named only the header, so nothing showed that two nodes differed.

**Fix.** In version 2 [the tag](../../spec/roll-call.md#the-tag) of a poll or a voucher also covers the side, `band_custodians`, `colluders_max`, the version, `lanes_max`, and every validator's number, key and stake. That holds for a holder's polls after the slot too.
The tag covers the terms, and not the lanes that follow from them, because a member's "yes" to the others rests on its own `colluders_max` even where the lanes agree.

**Test.** `a_yes_under_other_terms_is_not_counted` and `after_the_slot_only_a_poll_on_the_same_terms_is_answered`, which both failed before. They differ in `colluders_max`, and the blob is honest: they show the false count, and do not stage the withholding. `spec/vectors/poll.json` varies the other terms.

**Cost.** A node that differs passes no count, even where the difference would have been harmless, and nothing tells its operator why. It and its peers suspect each other of another header, which costs a bounded number of requests after the slot.

**Not changed.** Version 1 must work beside released nodes, so its tag stays. There `colluders_max` and the stakes decide the bands of a set with stakes, and a difference is still not detected.

**Found by.** An independent check.
