# runtime-68: a second process decided every slot if all registrars of the first were down

**Showed.** A validator's first 16 candidates had 0.0002% of the stake, and were killed. A second process then decided seven slots of seven, differently from the first, and never ended (real, three runs).

**Cause.** A view keeps peers that are down, so the first run claimed only at the dead. It greeted further peers, and went on when they answered. The second had never known the dead, and claimed where the first had left nothing.

**Fix.** While no registrar answers, each try doubles their number, up to 512. So a claim lies with the first candidates that answer, which is where a fresh view claims. Builders do the same.

A second tester showed that an answer from a further candidate then ended the asking of the first 16, so a cut of 2.5 s let a twin decide (real). They are now asked for as long as none of them has answered, as before (`a_run_claims_at_its_registrars_after_a_short_cut_although_others_have_answered`, which failed).

**What is left** is [runtime-21](runtime-21.md), which includes 16 small validators that answer and keep nothing.

**Test.** `a_second_process_finds_the_claim_of_one_whose_registrars_are_all_down`, which failed before.

**Cost.** A node that is cut off sends up to 512 claims at each try, and not 16.

**Found by.** A tester.
