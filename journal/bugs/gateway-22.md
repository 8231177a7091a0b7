# gateway-22: a lost `origin` went unnoticed

**Showed.** `origin` was lost under a running gateway. There was no alarm, and after a restart 503 took the place of 404 (simulated).

**Cause.** No round checked it.

**Fix.** The keeper reads it in each slot, and writes it back if it is missing, damaged or unreadable.

**Test.** `an_origin_that_is_lost_under_a_running_gateway_is_mended_or_reported`.

**Cost.** One small read for each slot.

**Found by.** The review.
