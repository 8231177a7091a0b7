# runtime-47: a new tenure does not know that the last run saw two headers

**Showed.** A member had proof of two headers 7 s before the slot's start. Half a second later it came back on an empty folder, and its client announced the slot only after the join. It then voted "available".
If the join listed the slot, it cast no vote (simulated). The blob was there, and the first run had recorded no verdict.

**Cause.** The word that bars such a slot ([runtime-42](runtime-42.md)) goes only to a run of the same tenure. A new tenure sits a slot out if its join lists it, or if it starts within 6 s ([restarts](../../spec/verdict.md#restarts)). Here neither holds.

**Open.** No fix has been tried. On an empty folder this run gets the same inputs as a newcomer, who owes a verdict. A run that still has its folder could read the evidence back, if that was synced in time.

**Test.** `nor_does_one_that_begins_a_new_tenure_with_a_lagging_client`, which is marked.

**Found by.** Reading the fix of runtime-42.
