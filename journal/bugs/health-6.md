# health-6: a gateway on a slow store stays at 200 while every put times out

**Showed.** With 7 s for each request, or with a put of 6 MB over 600 kbit/s, every put got 503 after 64 s and `/health` was 200 (real).

**Cause.** Health counted only requests that failed, and each of these was within its own allowance.

**Fix.** The gateway times a short write in each slot, without its wait for a turn. It is unready after three in a row of which twelve would not fit a put's spare time. For half an hour after a put has timed out, it also writes a sample of up to 4 MiB in each slot. It is unready while the store, with all other writes counted, is too slow for the longest put of that time.

**Rejected.** Counting puts that time out: a client can cause those, and a gateway with no traffic would never recover. Always demanding the rate for a whole blob: that takes out a gateway whose rollup's short puts all succeed.

**Second fix.** Reads counted as no slower than writes. With writes of 2 s and reads of 8 s, every put failed and the gateway stayed ready (simulated). A read is now timed in each slot, at the cost of that request. `slow_reads_make_a_gateway_unready` failed before.
Near the limit the estimate still errs: with instant writes and reads of 9 s it passes (derived), and three puts of four failed (simulated).

**Still open.** A narrow uplink shows only after a first put has failed, and is forgotten after half an hour. To remember it until a probe passes would let one put that is too long take a gateway out for good. The marked test is `a_narrow_uplink_is_not_forgotten`.

**Test.** `slow_requests_make_a_gateway_unready` in `hard_cases/readiness/probes.rs`. `a_narrow_uplink_makes_a_gateway_unready` drives the probe alone, since the stories' blobs are too short for such a put.

**Cost.** One short write in each slot, and the samples. Each run leaves up to nine empty objects, among 2,304 names.

**Found by.** A tester, on real processes.
