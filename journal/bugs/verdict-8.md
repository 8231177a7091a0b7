# verdict-8: a step of the clock changed when peers seemed to have been met

**Showed.** A step of 5 s forward made peers that colluders had introduced after the randomness seem older, and three of three members were fooled. After a step back of a day, a member abstained for a day (stories; the second also on real processes).

**Cause.** The time of each meeting was a reading of the wall clock.

**Fix.** Meetings are dated by [the steady clock](../steady-clock.md). At first a rule moved each of them at a step.

**Test.** `a_step_forward_does_not_backdate_peers_that_were_met_after_the_randomness` and `a_clock_that_was_ahead_when_a_member_met_its_peers_costs_nothing_once_it_is_right`.

**Cost.** None measured.

**Found by.** The review, and the promise check.
