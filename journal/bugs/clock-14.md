# clock-14: a clock that is put right while a boot node is asked for the time costs five more slots

**Showed.** Five nodes were restarted with clocks 9,266 s behind, which were put right about 45 ms later. Two of them had no verdict on six slots, where the others lost one (real, once).

**Cause.** By reading, a `Skew` is an offset from the wall clock as it was at the question, and is added to the clock as it is later. A step in between counts twice, and a new tenure then waits its whole minute.
A gateway takes its boot nodes' time in the same way, so a step could put that off in either direction. That has not been shown.

**Fix.** A `Skew` keeps the other's time with a reading of the steady clock, so the wall clock has no part in it.

**Test.** `a_step_of_this_clock_after_a_reading_does_not_move_the_other`.

**Found by.** The promise check.
