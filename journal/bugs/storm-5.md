# storm-5: a long backlog of durable puts stalls after a restart

**Showed.** Five gateways had about 1,400 durable puts queued, which was 13 blobs' worth, when they and the builder were restarted. With no further fault, five of the next eleven blobs were empty.
One gateway had none of its 330 puts published for 15 slots, and a put waited 568 s. No log said why, and nothing was lost or out of order. A backlog of about four blobs drained at once (real, scaled down).

**Cause.** A line's puts are offered all at once, and so arrive in any order. The builder's queue filled with a part of each line that had holes, and no blob can take what is behind a hole. Those offers were renewed, and kept their room.
A full queue admitted a missing put only if its very next follower was there, so holes closed slowly.

**Fix.** The queue remembers which payload each refused or evicted offer follows, for as long as that offer would have stood. It then counts only the earlier part of a line as ahead of an offer, and evicts what is behind a hole first, from the back.
A builder learns a line's order from one round of its offers, so the first blob that it makes of a long backlog may still be short.

**Test.** `long_lines_fill_the_blobs_in_whatever_order_they_are_offered`. On real processes, row D5 of `tools/promise-check/storm/run backlog`.
With seed 6311 it held in 70 of 70 cases, and all 1,923 puts were published. Until the backlog was gone, one blob was 66% full and the other 18 were over 88% full (real, scaled down, one run with one builder).

**Found by.** The promise check.
