# gateway-9: a put from before the origin could get 404

**Showed.** `begin-ledger` named slot 5, and a put was confirmed in an earlier slot. Two hours later, with its pointer in `payloads/` lost,
it got 404 (simulated).

**Cause.** `Archive::begin` looks for earlier payloads only once. Puts ignored the origin, and records before it are never loaded.

**Fix.** A gateway offers for no slot before the origin that it knows. It also reads the origin after it has archived a slot's first
payload, and confirms nothing in a slot before it. By then `begin-ledger` refuses a later origin, unless it is between its listing and its
write at that very moment.

**Test.** `a_put_that_was_confirmed_before_the_ledger_began_is_never_denied`.

**Cost.** Puts wait for the origin, or get a 503 that names it. One more small read for each slot.

**Found by.** The review.
