# clients-11: the example settlement client drops `unknown` shares

**Showed.** A gateway that had been cut off got shares before it heard of their slots, and never had their certificates (real).

**Cause.** The example ignored the gateway's results.

**Fix.** It posts such shares again, and the guide says to.

**Test.** The end of the case `settlement_halt`.

**Cost.** None.

**Found by.** A tester, on real processes.
