# gateway-93: on a chain that is slower than its `slot_ms`, unknown commitments often get 503

**Showed.** With `slot_ms` 2000 and slots 6 s apart, 5 of 30 gets of unknown Keccak commitments got 503, and at 10 s, 12 of 23 (real). The manual's way to longer slots has the chain run so for an hour. A repeat can get its 404.

**Cause.** A host reports nothing while its next announcement is overdue, and a search waits for two slots of `slot_ms`.

**Fix.** A get waits for two of the gaps at which the chain's slots have lately come, which is the shorter of the last two. That changes only how long it waits, and not what a 404 needs.

**Rejected.** To let hosts report at that pace, as [health](health-5.md) does. The chain may speed up at any slot, and a host whose client has stalled would then deny a confirmed put.

**Cost.** Such a 404 takes until the next slot is decided. If a chain with gaps of a minute stops, the 503 comes after two minutes (derived). The first two long gaps can still give a 503.

**Test.** `a_chain_that_is_slower_than_its_slots_has_404s`, which failed before.

**Found by.** A tester, on real processes.
