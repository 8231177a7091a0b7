# admitted-6: one seed lost its first slot on real processes

**Showed.** `hostile-liar` at a grid of 64 with seed 101 lost slot 0 in four of four runs (real, 1,250 processes on 32 cores that were nearly full).

**Cause.** Not known. Too few strands reached honest distributors.

**Open.** It was not run again, for want of a quiet machine of that size. The simulator passes the same seed. A run at a grid of 16 overloaded two cores and lost both its slots, which shows nothing (real, scaled down).

**Test.** None shows it.

**Found by.** The project's own records.
