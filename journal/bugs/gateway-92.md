# gateway-92: with slots over 30 s, a late 404 became a 503

**Showed.** With slots of 32 s and decisions 70 s late, 4 of 6 unknown Keccak commitments got 503 after 60 s, which blamed the custodians (real, also on bb811bb2).

**Cause.** A search waits two slots for the ledger, and then for finality. A fixed limit of 60 s ended it before that.

**Fix.** The limit is three slots, if that is more than 60 s.

The gateway's other fixed timers were read, not run. They bound a disk, a store, an upload or one read, or pace retries.

**Test.** `long_slots_that_are_decided_late_have_404s`, at 32 s and 60 s.

**Cost.** With slots over 20 s, a get that cannot read its payload may take three slots to get its 503.

**Found by.** A tester, on real processes.
