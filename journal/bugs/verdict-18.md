# verdict-18: slow pongs outlasted the strays

**Showed.** No honest witness had heard of the slot, colluders delayed each pong by 385 ms, and the member's uplink was cut for half a second. It passed a withheld blob in four of five slots (real processes). A member whose pings are spent needs no cut (histories).

**Cause.** The fix of verdict-3 counted only the strays that had arrived in a window, and pongs to pings from 400 ms before it. Once pings stopped, strays stopped too, and late pongs filled a whole window.

**Fix.** A window also loses the share of strays among all the pings that could be answered in it, whenever their `Astray`s came.

**Test.** `slow_pongs_outlast_the_strays`, `a_stray_counts_against_every_window_that_a_late_pong_to_its_ping_could_fill`, and the histories of `draw_astray`, which now draw slow pongs and gaps in the pings.

**Cost.** A stray counts for 400 ms longer.

**Found by.** A tester, who attacked the fix of verdict-3.
