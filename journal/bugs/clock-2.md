# clock-2: a step of a builder's clock changed the pace of its seeding

**Showed.** A builder whose clock was put right by 2 s just after it had begun to seed did not send the usual number of seeds in the first second (story).

**Cause.** The strands' departures were times of the wall clock. A step back held them up, and a step forward let them all go at once.

**Fix.** [The steady clock](../steady-clock.md). A builder places its slot when the blob comes, and no later step moves its seeding.

**Test.** `a_builder_whose_clock_is_put_right_goes_on_seeding`.

**Cost.** None measured.

**Found by.** An audit of every timer.
