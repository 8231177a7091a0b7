# verdict-17: timers ran on a stepped clock before the node was told of the step

**Showed.** In a unit test the machine was polled on the new time before `ClockStepped`. No wrong verdict was shown.

**Cause.** The event loop looked for a step once in a turn, and read the clock again afterwards.

**Fix.** Every reading of the clock is checked, and the machine is told of a step before it is given the new time. It is now also told the step's size, so that [its timers do not move](../steady-clock.md).

**Test.** `a_step_in_the_middle_of_a_turn_is_told_first`.

**Cost.** Two readings of the monotonic clock for each of the wall clock.

**Found by.** The review.
