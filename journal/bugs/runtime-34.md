# runtime-34: one step of the clock defeated the rule of tenures

**Showed.** A key failed over to an empty folder and back, with punctual clients, and told two verdicts (real processes). In one case the standby's clock stepped
6 s ahead, which cut its wait of 8 s short. In the other the first host's clock was set 3 s back between its start and its join, which hid a part of the break.

**Cause.** The first form of [runtime-30](runtime-30.md) measured both spans by the wall clock once the process had started.

**Fix.** They run on the steady clock, as every duration now does.

**Test.** `failover_with_a_step`, which plays the second case, and `failover_with_a_forward_step`.

**Cost.** None.

**Found by.** A tester.
