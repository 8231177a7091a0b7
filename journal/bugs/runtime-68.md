# runtime-68: a second process decided every slot if all registrars of the first were down

**Showed.** A validator's first 16 candidates had 0.0002% of the stake, and were killed. A second process then decided seven slots of seven, differently from the first, and never ended (real, three runs).

**Cause.** A view keeps peers that are down, so the first run claimed only at the dead. It greeted further peers, and went on when they answered. The second had never known the dead, and claimed where the first had left nothing.

**Fix.** While no registrar answers, each try goes to twice as many candidates, up to 512. So a claim lies with the first candidates that answer, which is where a fresh view claims. Builders do the same.
The answers of these spares can show a rival, and have no other effect, so a right comes no sooner than before.

**Tried.** The first fix made them registrars like the others, and testers broke that three times on real processes. Each has a story that failed.

| A spare's answer | Result | Story |
|---|---|---|
| ended the asking of the first 16 | A twin decided after a cut of 2.5 s. | `a_run_claims_at_its_registrars_after_a_short_cut_although_others_have_answered` |
| counted towards a majority | A standby builder signed while the 16 stalled for 0.7 s. | `a_standby_builder_outwaits_registrars_that_stall_although_others_answer` |
| came first after a long cut, and ended the wait | A builder signed just before the 16 showed its standby's claim. | `a_builder_that_is_back_from_a_cut_hears_its_registrars_although_others_are_nearer` |

Mending the first two one by one left the third.

**What is left** is [runtime-21](runtime-21.md), which includes 16 small validators that answer and keep nothing.

**Test.** `a_second_process_finds_the_claim_of_one_whose_registrars_are_all_down`, which failed before.

**Cost.** A node that is cut off sends up to 512 claims at each try, and not 16.

**Found by.** A tester.
