# gateway-38: a gateway that could not list its notes looked healthy

**Showed.** While `data_dir/gateway` could not be listed, what was never put got a 503 and not a 404, as is meant. But `/health` said 200 (real).

**Cause.** The keeper's status left out whether the disputes of earlier runs had been read.

**Fix.** The status has it, and `/health` says 206 with that reason until they have been.

**Test.** `a_gateway_that_cannot_read_its_notes_shows_it_until_it_can` checks the status. The tester's case now gets the 206 (real).

**Cost.** None.

**Found by.** A tester.
