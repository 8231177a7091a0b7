# clock-8: a pause of a virtual machine did not count towards a break, so one key had two verdicts

**Showed.** A key moved to a standby for 10 s, while its first host's monotonic and boot clocks stood still. The first folder then went on with its tenure, and said "unavailable"
of a slot that the standby had called "available" (real, with a time namespace for the pause).

**Cause.** The break was measured by the boot clock alone. The only sign of such a pause is that the wall clock is put forward afterwards.

**Fix.** A renewal also has the wall clock's time, and the break is the longer of the two spans. Up to the join, a step back is taken out and a step forward counts.
A host whose wall clock is still behind at the join gets the same inputs as after a short break. That remains, as a part of [runtime-21](runtime-21.md).

**Test.** `a_pause_that_only_the_wall_clock_shows_counts_towards_a_break` and `no_step_before_the_join_makes_a_break_seem_shorter`.

**Cost.** A step forward during a restart can cost the open slot. An entry of the seal has 40 bytes in place of 32.

**Found by.** A tester.
