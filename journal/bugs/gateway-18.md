# gateway-18: a missed announcement published a put twice

**Showed.** An offer stood, and the gateway missed the next announcement. That slot took the payload, and so did the one after (simulated;
and real, in 2 of 178 puts under faulty clocks).

**Cause.** `next_slot` passed over a number that it had not heard of, and the gateway offered again before it had read the ledger.

**Fix.** It does not offer for a slot that follows numbers which it has not heard of, if there was time for a slot among them that its offer
covered. It waits for the ledger.

**Test.** `a_put_is_published_once_though_its_gateway_misses_an_announcement`.

**Cost.** A put that is waiting loses a slot when the chain misses one.

**Found by.** The review.
