# settlement-12: a second put of the same bytes takes a settled proof away

**Showed.** After a second put, the Keccak commitment's proof named the new slot, whose root the contract never got (real).

**Cause.** A digest led to one slot, which each put overwrote.

**Fix.** A put first notes the slot that it replaces, in `settlement/copies`. The proof is of the oldest slot that has a certificate. It lists `other_slots`, and `?slot=` chooses one. The relay of one payload uses whichever the contract has or can take.

**Test.** The case `settlement_objects`, and `a_payload_is_settled_in_the_slot_…`, in `crates/relay/tests/stories`.

**Cost.** One more small read in each put. Whoever puts a payload again for a new contract must ask for that slot. A slot that an older version overwrote is served only with `?slot=`.

**Found by.** A tester, on real processes.
