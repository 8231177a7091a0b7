# clock-4: a witness whose clock had been far ahead went on speaking after its duty

**Showed.** A witness's clock was a day ahead for 100 ms. It still spoke to all its listeners 17 s after the slot's start (story).

**Cause.** It was to speak to everybody until 4 s after the step, by the wrong clock. A rule for steps also kept its slot until later ones pushed that out.

**Fix.** [The steady clock](../steady-clock.md). That rule is deleted.

**Test.** `a_witness_whose_clock_was_far_ahead_for_a_moment_leaves_its_duty_on_time`.

**Cost.** None measured.

**Found by.** An audit of every timer, and the promise check. Its play `steps` showed it on real processes, and no longer does.
