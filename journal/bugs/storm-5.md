# storm-5: a long backlog of durable puts stalls after a restart

**Showed.** Five gateways had about 1,400 durable puts queued, which was 13 blobs' worth, when they and the builder were restarted. With no further fault, five of the next eleven blobs were empty.
One gateway had none of its 330 puts published for 15 slots, and a put waited 568 s. No log said why, and nothing was lost or out of order. A backlog of about four blobs drained at once (real, scaled down).

**Cause.** A line's puts are offered all at once, and so arrive in any order. The builder's queue fills with a part of each line that has holes, and no blob can take what is behind a hole. Those offers are renewed, and keep their room.
A full queue admits a missing put only if its very next follower is there, so holes close slowly. The test shows this in the queue alone. That it is the whole cause on real processes is an inference.

**Open.** Offers that no blob can take should not count as ahead of those that one can. Or a gateway could offer each line in order.

**Test.** `long_lines_fill_the_blobs_in_whatever_order_they_are_offered`, which is marked. On real processes, row D5 of `tools/promise-check/storm/run backlog`.

**Found by.** The promise check.
