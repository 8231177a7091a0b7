# puts-14: a large durable put fails in a short busy spell

**Showed.** After a builder's restart, the chain's own payload took 60% of eight blobs. A put of over half a blob failed after 86 s (real).

**Cause.** The first fix of [puts-7](puts-7.md) judged by three blobs and three refusals that a payload never fits.

**Fix.** The builder keeps the payload queued. The put fails early only after ten such answers in a row, and only if others wait behind it.

**Test.** `a_put_that_never_fits_does_not_hold_up_its_line`.

**Cost.** A put that never fits holds up its line for about 15 slots. One with puts behind it still fails if a spell lasts for all of a builder's first 13 blobs.

**Found by.** A tester, on real processes.
