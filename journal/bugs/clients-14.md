# clients-14: a paused gateway holds a call beside a healthy one

**Showed.** With one gateway paused and the other down for 2 s, a put still hung after 200 s. So did a get of an unknown commitment (real).

**Cause.** Since clients-13 a call waited 33 minutes for each gateway, and it never asks one twice.

**Fix.** In both clients, once a gateway has failed, an answer must begin within three minutes. The caller can then try again.

**Test.** `a_silent_call_ends_after_anothers_failure` in `crates/client/src/race.rs`, and its twin in `gateways.test.ts`.

**Cost.** After such a failure, an answer that rightly takes over three minutes is given up, as in bb811bb2. If every gateway hangs, a call still takes 33 minutes.

**Found by.** A tester, on real processes.
