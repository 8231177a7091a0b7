# gateway-93: on a chain that is slower than its `slot_ms`, unknown commitments often get 503

**Shows.** With `slot_ms` 2000 and slots 6 s apart, 5 of 30 gets of unknown Keccak commitments got 503, and at 10 s, 12 of 23 (real). The manual's way to longer slots has the chain run so for an hour. A repeat can get its 404.

**Cause.** A host reports nothing while its next announcement is overdue, and a search waits for two slots of `slot_ms`.

**Rejected.** To go by the chain's recent pace, as [health](health-5.md) does. The chain may speed up at any slot, and a host whose client has stalled would then deny a confirmed put. To wait for two slots of that pace would hold a get for up to two minutes. Neither was built. The error no longer blames `gateway.nodes` alone.

**Test.** `a_chain_that_is_slower_than_its_slots_has_404s`, marked.

**Found by.** A tester, on real processes.
