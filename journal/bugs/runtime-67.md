# runtime-67: small validators that are down cost a builder its first turns

**Showed.** Eight validators had 99.995% of the stake, and 400 others never started. Four builders of four lost their first two or three slots, though three had been joined for five slots or more (real). bb811bb2 lost none.

**Cause.** By [runtime-63](runtime-63.md), a new builder signs nothing until it has found one of its first 16 candidates, which go by heads, or all of the stake. It counted as new from its first claim, and not from its join.

**Fix.** It needs all of the stake only for two slots from its join, as the specification says, and then a node's 30%.

The first fix also ended its wait for most of the 16 by the join. A tester then had a standby sign a second header while those stalled for 0.7 s (real, four turns of four). That wait counts from the first claim again, and answers of [further candidates](runtime-68.md) do not shorten it (`a_standby_builder_outwaits_registrars_that_stall_although_others_answer`, which failed).

That left such a builder losing the turns that were announced in the two slots after its join. Since [the fence](../fence.md) it waits for no peer, so it loses none.

**Rejected.** To let it sign once it has found 95% of the stake. The 16 may be up and not yet found, and have the claim of its last run. Two headers are worse than a lost turn. Candidates that are drawn by stake would close this, and would make runtime-21 cost stake too, but they change the protocol. That was not tried.

**Test.** `absent_dust_costs_a_new_builder_no_turn`, which has the history that was marked.

**Found by.** A tester.
