# gateway-76: a restarted gateway denies a put that is still queued at a builder

Open.

**Showed.** A put was queued, and the gateway was killed and started again. A Keccak get there had 404 after 3 s, and 200 after 15 s (real). The put had not been confirmed.

**Cause.** A gateway remembers its unconfirmed puts only in memory.

**Tried.** Nothing. It could give no 404 until every offer of its last life has lapsed, which would put 404s off for about 30 s after each start, or keep its puts on disk.

**Test.** `restart_with_a_queued_put`, which is marked.

**Found by.** An independent check.
