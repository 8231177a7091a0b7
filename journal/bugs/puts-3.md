# puts-3: a repeat is published again after a restart, a cut or a stall of the store

**Showed.** A repeat just after a start, or in a stall of 25 s, got a second commitment (real).

**Cause.** The search for an earlier copy took records that were not loaded, and a read that took over a slot, for proof that there was none.

**Fix.** A put waits until the ledger shows the last half hour, and looks again before each offer. A slot is passed over only once the ledger has grown without it. See [the decision](../one-owner-for-a-put.md).

**Test.** `a_repeat_waits_for_the_ledger_to_be_loaded` and `repeats_in_a_long_outage_publish_nothing`.

**Cost.** After a start, puts wait for the first decision and the records before it, which can cost them a slot. A repeat in an outage gets 503.

**Found by.** A tester, on real processes.
