# admitted-6: one seed lost its first slot on real processes

**Showed.** `hostile-liar` at a grid of 64 with seed 101 lost slot 0 in four of four runs (real, 1,250 processes on 32 cores that were nearly full).

**Cause.** Not known. Too few strands reached honest distributors.

**Open.** It does not show any more, and its cause was not found (all real and scaled down).

- The draw of distributors was not at fault. With that seed a lone builder gave 71 of its first 160 strands to honest nodes in slot 0, and 68 and 62 in the next two slots. 2bef8d9 drew the same.
- At 7dd9c4ff the columns of slot 0 came at 1,741 ms, where the lost slot's had come at 2,550 or later. An honest node distributed 84 kB, for 60.
- That run still failed, in both of its slots. Its 1,250 processes overloaded 32 cores that had other work too, and lagged by half a second. The simulator passes the same seed.
- On 32 idle cores that seed passed in both slots, twice at 5995db47 and twice at 2bef8d9. So no later fix ended it, and a lack of processors is the likeliest cause.

**Test.** None shows it.

**Found by.** The project's own records.
