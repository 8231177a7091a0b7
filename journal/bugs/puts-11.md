# puts-11: a durable put on a stalled disk gets 503 and a refund, and is published

**Showed.** With one sync of 33 s, three puts were published on a quota that covered two (real).

**Cause.** The request owned the charge, and the put outlived the request.

**Fix.** The put's task owns the charge.

**Test.** `a_durable_put_that_outlasts_its_503_is_charged`.

**Cost.** None.

**Found by.** A tester, on real processes.
