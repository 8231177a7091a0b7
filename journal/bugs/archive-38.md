# archive-38: a dispute never ended after its slot's hour

**Showed.** A restore or an hour's downtime left a dispute in the archive. Unknown commitments got 503 for good, though the client had been put right (real).

**Cause.** [archive-10](archive-10.md) keeps disputes of any age, but nothing asked the client for an old slot that was settled.

**Fix.** A disputed slot is asked for as `history`, and a decision that bears the record out ends the dispute. To let disputes expire lost by argument: a false record would then give 404s.

**Test.** `the_client_is_asked_about_an_old_dispute_until_it_agrees`.

**Cost.** One old decision in each round while a dispute lasts. A client that ignores `history` must still post that decision itself.

**Found by.** A tester, on real processes.
