# archive-37: two gateways on a sound MinIO refused puts

**Showed.** With no fault, health was 206 in a fifth of the polls, and some puts got 503 (real, 3 s slots).

**Cause.** Since 95ee1dd3 a record takes two conditional writes in a row. MinIO seems to close the connection after the loser's 412, so its second write was reset. The library repeats no conditional write after a reset.

**Fix.** It now does, within its usual limits. If the first write got through, `write_once` finds its own content there.

**Test.** `a_conditional_write_is_repeated_after_a_reset`.

**Cost.** Such a write takes 0.3 s longer, or more (derived).

**Found by.** A tester, on real processes.
