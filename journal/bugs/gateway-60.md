# gateway-60: a restart refills a quota that was spent by a put whose client hung up

**Showed.** A key spent its quota on a put. Its client hung up after 2 s, and the put was published. Further puts got 429. After a clean restart the next one got 200, in four runs of four (real). That breaks G17 of [the promises](../../tools/promise-check/storm/promises.md).

**Cause.** What a key has spent is saved only after a 200, or when its next put is let in. A hang-up skips the first, and a spent quota keeps the next put out. So that debt is never written, however long the gateway runs.

**Fix.** A put that is dropped has its quota saved 2 s later. To save at the hang-up itself would not do: a shutdown ends puts in the same way, and those are free. By then a process that was stopping has ended.

**Test.** `a_restart_does_not_fill_a_quota_that_was_spent_by_a_client_who_hung_up`.

**Cost.** A put whose client hangs up within 2 s of a stop is free, as one that the stop cuts short is.

**Found by.** A tester.
