# runtime-25: a builder that skipped its slot said that it was ready

**Showed.** A builder that was restarted between its slot's announcement and its start published nothing in it, and answered 200.

**Cause.** Its health knew only of a slot that had started before the join, and the rule for publishing also leaves out those that were
announced.

**Fix.** Its health names every slot of its own that the join listed, until that is over.

**Test.** `a_builder_says_that_it_skips_its_own_slots_that_were_announced_before_it_joined`.

**Cost.** None.

**Found by.** A tester.
