# gateway-76: a restarted gateway denies a put that is still queued at a builder

**Showed.** A put was queued, and the gateway was killed and started again. A Keccak get there had 404 after 3 s, and 200 after 15 s (real). The put had not been confirmed.

**Cause.** A gateway remembered its unconfirmed puts only in memory.

**Fix.** Each offer is [noted in `data_dir`](../durable-puts.md) before it is made, and no Keccak commitment is denied until those notes have been read.

A wiped or restored `data_dir` has no such notes, and a tester showed the same 404 there (real). So the archive now has the last slot for which each gateway has made an offer.
If the notes do not reach that slot, every payload counts as offered for it.

**A third fix.** A copy of `data_dir` from amid a slot's offers passed for complete, and a later offer was denied (simulated). After any restart, no Keccak commitment is now denied until the last offers are decided.
To count the offers in the archive lost by argument: each would wait for a write, and some stores take one a second for a name. The test is `an_offer_made_just_after_a_backup_is_not_denied`.

**Not covered.** A gateway that loses its key or its archive along with its folder is a new one.

**Test.** `restart_with_a_queued_put`, `a_restarted_gateway_neither_denies_nor_publishes_twice_what_it_had_offered` and `a_wiped_gateway_neither_denies_nor_repeats_its_offer`.

**Cost.** The first offer of a slot waits for one write to the archive. After a restart, Keccak 404s wait until the last offers are decided. After a wipe, new offers do too.

**Found by.** An independent check.
