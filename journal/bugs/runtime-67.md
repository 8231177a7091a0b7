# runtime-67: small validators that are down cost a builder its first turns

**Showed.** Eight validators had 99.995% of the stake, and 400 others never started. Four builders of four lost their first two or three slots, though three had been joined for five slots or more (real). bb811bb2 lost none.

**Cause.** By [runtime-63](runtime-63.md), a new builder signs nothing until it has found one of its first 16 candidates, which go by heads, or all of the stake. It counted as new from its first claim, and not from its join.

**Fix.** It counts from the join, as the specification says.

**Open.** Such a builder still loses the turns of the two slots after its join.

**Rejected.** To let it sign once it has found 95% of the stake. The 16 may be up and not yet found, and have the claim of its last run. Two headers are worse than a lost turn. Candidates that are drawn by stake would close this, and would make runtime-21 cost stake too, but they change the protocol. That was not tried.

**Test.** `a_builder_that_has_long_been_joined_is_not_new_at_its_first_turn`, which failed before. `absent_dust_costs_a_builder_no_turn_just_after_its_start` is marked.

**Found by.** A tester.
