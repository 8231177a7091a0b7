# gateway-76: a restarted gateway denies a put that is still queued at a builder

**Showed.** A put was queued, and the gateway was killed and started again. A Keccak get there had 404 after 3 s, and 200 after 15 s (real). The put had not been confirmed.

**Cause.** A gateway remembered its unconfirmed puts only in memory.

**Fix.** Each offer is [noted in `data_dir`](../durable-puts.md) before it is made, and no Keccak commitment is denied until those notes have been read.

A wiped or restored `data_dir` has no such notes, and a tester showed the same 404 there (real). So the archive now has the last slot for which each gateway has made an offer.
If the notes do not reach that slot, every payload counts as offered for it.

**Not covered.** An ordinary put that was offered just after a copy was made, if the gateway is restored from that copy before it offers for another slot. A gateway that loses its key or its archive along with its folder is a new one.

**Test.** `restart_with_a_queued_put`, `a_restarted_gateway_neither_denies_nor_publishes_twice_what_it_had_offered` and `a_wiped_gateway_neither_denies_nor_repeats_its_offer`.

**Cost.** The first offer of a slot waits for one write to the archive. After a wipe, Keccak 404s and new offers wait until the last offers are decided.

**Found by.** An independent check.
