# clock-3: a step forward made a node say "unconfirmed" of a blob that was there

**Showed.** A node was confirming a blob when its clock stepped forward by 30 s. It gave up after one of its 24 seconds (simulated). After an "available" that raises the alert.

**Cause.** The confirmation's patience ran on the wall clock, and only a step back had a rule.

**Fix.** [The steady clock](../steady-clock.md). At first a confirmation that had been asked for in its slot still followed that slot's end, and a tester saw it given up 0.2 s after a
step of 30 s (real). A step can now only put that end off.

**Test.** `a_step_forward_does_not_use_up_the_time_of_a_confirmation`, and `a_step_forward_does_not_use_up_the_time_of_a_confirmation_asked_for_in_its_slot`.

**Cost.** After a step forward, "unconfirmed" of a withheld blob comes later than the slot's end, by that step and by two minutes at most.

**Found by.** An audit of every timer.
