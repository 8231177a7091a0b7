# proofs-6: an endless HTTP answer was kept in memory

**Showed.** A server in `gateway.nodes` answered `/v1/peers` with 1 GiB. The gateway took all of it, and peaked at 1,050 MiB. So did
`larkspurd get` (real).

**Cause.** `Client::send` read the body with no limit.

**Fix.** It reads at most a full blob's 32 MiB, and calls anything longer a wrong answer. The timeout is the request's, so a drip cannot
renew it.

**Test.** The cases `endless_peer_list` and `endless_answer`.

**Cost.** None.

**Found by.** The review.
