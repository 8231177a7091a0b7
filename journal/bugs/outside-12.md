# outside-12: late decisions make a builder's stop look like dropped packets

**Showed.** Decisions came three slots late, and the builder stopped. Every validator on loopback then failed the check `mtu`, until the next accepted blob (real, also on bb811bb2).

**Cause.** An accepted blob was held against the packets since the decision before it. Its own had come slots earlier.

**Fix.** The longest packet and the header are kept for each undecided slot, from its announcement to its deadline. The newest slot stays open beyond that, since a tester showed that a clock which was 5 s fast otherwise failed the check.

**Test.** `a_late_decision_is_judged_by_its_own_slot_and_not_by_the_quiet_ones_since`.

**Cost.** A slot that is announced after its start shows nothing, and as before, a run's first decision cannot fail the check.

**Found by.** A tester.
