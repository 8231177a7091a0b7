# gateway-6: a client that hung up locked out the others

**Showed.** One key overlapped small puts, and hung up on each. Another key got 503 for 30 of 30 puts while every blob was accepted (real).
A healthy gateway also counted as stuck wherever finality took over 36 s (simulated).

**Cause.** The gateway was "stuck" once *any* puts had waited for 36 s with none confirmed. It then let in one put at a time, and the rogue
always had it.

**Fix.** Stuck means that one put has itself waited 36 s, plus the time that the latest decision took. One put of each key is then let in.

**Test.** `a_client_that_keeps_hanging_up_does_not_lock_out_the_others`, `a_gateway_is_not_stuck_just_because_finality_takes_a_minute` and
the case `hanging_up`.

**Cost.** While the chain has stopped, one put of each key waits for its 503, where one in all did.

**Found by.** The review.
