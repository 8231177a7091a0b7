# clock-5: a builder whose clock was put right slept through its slots

**Showed.** A builder's clock was 40 s behind when its slot was announced, and was put right 4 s before the start. Twice in a row, a node did not say "available" of that slot (real).

**Cause.** The builder worked out once how long it had to sleep. It did not see a step meanwhile, and would not have counted a suspension.

**Fix.** It looks at the wall clock every 50 ms until the slot starts. The check of the link waits in the same way.

**Test.** The case `clocks_put_right`, and `a_wait_for_the_wall_clock_ends_when_that_has_been_set_past_it`.

**Cost.** Twenty wake-ups a second before a builder's own slot.

**Found by.** An audit of every timer.
