# verdict-21: one lost batch of subscriptions costs a node of a small network the slot

**Showed.** With 272 validators, 60% silent and views of 90%, none of 17 members passed when the pings behind their first batch were dropped. All 15 did when later pings were, and so did all 24 nodes with a full view (real processes).
One member in 46 missed in the same way with no fault, on a busy machine. So did one of 36 with a full view, while 5% were down. For both the cause is an inference.

**Cause.** A batch counts only if one of the sixteen pings that follow it within 20 ms is answered, and it is never sent again. In so small a view the other batches are too few for any window.

**Open.** Nothing was tried. What is left to try is to send a batch again if it has not been seen to leave after a round trip. That changes the bound: each sending is a further try for colluders who choose which batches count,
and `Exposure::sent` must count it.

**Test.** `a_member_of_a_small_network_passes_although_one_batch_is_lost`, which is marked.

**Found by.** The promise check.
