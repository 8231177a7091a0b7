# clock-5: a builder whose clock was put right slept through its slots

**Showed.** A builder's clock was 40 s behind when its slot was announced, and was put right 4 s before the start. Twice in a row, a node did not say "available" of that slot (real).

**Cause.** The builder worked out once how long it had to sleep. It did not see a step meanwhile, and would not have counted a suspension.

**Fix.** It looks at the wall clock every 50 ms until the slot starts. At first it followed that clock wherever it went, and a tester showed that one which was ahead for 0.3 s
then cost the slot (real). Now it follows it only between the two starts that the clock and the chain gave at the announcement.

**Test.** The case `clocks_put_right`, and `a_slot_starts_on_time_by_a_clock_that_is_put_right_or_that_strays`.

**Cost.** Twenty wake-ups a second before a builder's own slot.

**Found by.** An audit of every timer.
