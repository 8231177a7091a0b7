# clock-3: a step forward made a node say "unconfirmed" of a blob that was there

**Showed.** A node was confirming a blob when its clock stepped forward by 30 s. It gave up after one of its 24 seconds (simulated). After an "available" that raises the alert.

**Cause.** The confirmation's patience ran on the wall clock, and only a step back had a rule.

**Fix.** [The steady clock](../steady-clock.md).

**Test.** `a_step_forward_does_not_use_up_the_time_of_a_confirmation`.

**Cost.** None measured.

**Found by.** An audit of every timer.
