# clients-15: a TypeScript program stays alive for 180 s after a gateway has failed

**Showed.** After a failover or a single 404, the call returned at once and `node` exited three minutes later (real).

**Cause.** The timer of [clients-14](clients-14.md) outlived its call.

**Fix.** The call's end clears it. The client's other HTTP timers were already cleared.

**Test.** "a call that has ended leaves no timer to keep the program alive", in `gateways.test.ts`.

**Cost.** None.

**Found by.** A tester, on real processes.
