# gateway-76: a restarted gateway denies a put that is still queued at a builder

**Showed.** A put was queued, and the gateway was killed and started again. A Keccak get there had 404 after 3 s, and 200 after 15 s (real). The put had not been confirmed.

**Cause.** A gateway remembered its unconfirmed puts only in memory.

**Fix.** Each offer is [noted in `data_dir`](../durable-puts.md) before it is made, and no Keccak commitment is denied until those notes have been read.

**Test.** `restart_with_a_queued_put`, and `a_restarted_gateway_neither_denies_nor_publishes_twice_what_it_had_offered`.

**Found by.** An independent check.
