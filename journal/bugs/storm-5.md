# storm-5: a long backlog of durable puts stalls after a restart

**Showed.** Five gateways had about 1,400 durable puts queued, which was 13 blobs' worth, when they and the builder were restarted. With no further fault, five of the next eleven blobs were empty.
One gateway had none of its 330 puts published for 15 slots, and a put waited 568 s. No log said why, and nothing was lost or out of order. A backlog of about four blobs drained at once (real, scaled down).

**Cause.** A line's puts are offered all at once, and so arrive in any order. The builder's queue filled with a part of each line that had holes, and no blob can take what is behind a hole. Those offers were renewed, and kept their room.
A full queue admitted a missing put only if its very next follower was there, so holes closed slowly.

**Fix.** Each offer of a durable put carries its ticket, a number that rises along its line. The queue counts only a client's lower tickets as ahead of an offer, and evicts the highest first. So it keeps the front of each line.
A first fix had the builder work that order out, from the links of all offers that it had refused or evicted. It took 146 lines, and a round of offers to learn a line.

**Test.** `long_lines_fill_the_blobs_in_whatever_order_they_are_offered`. On real processes, row D5 of `tools/promise-check/storm/run backlog`.
With seed 8837 it held in 69 of 69 cases, and all 1,980 puts ended (real, scaled down, one run). With the first fix and seed 6311 it held in 70 of 70 cases, and all 1,923 puts were published. Until the backlog was gone, one blob was 66% full and the other 18 were over 88% full (real, scaled down, one run with one builder).

**Found by.** The promise check.
