# clients-6: the page shows a deadline of 4 s on every chain

**Showed.** With `deadline_ms = 3000`, the legend and the mark said 4 s.

**Cause.** `DEADLINE_MS` was a constant. The light client waited for it too.

**Fix.** `Api.network` gives the chain's deadline, and both use it.

**Test.** "the deadline is the chain's own", in a browser.

**Cost.** None.

**Found by.** A tester, on real processes.
