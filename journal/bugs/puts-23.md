# puts-23: a confirmed put's digest led to a false listing for good

**Showed.** Seed 1222 of the histories with restores and many lies (simulated). Just after a restart, a Keccak get of an intact, confirmed put got 503, "the archive's copy is damaged". It took three faults:

1. A builder listed the put's digest over other bytes in a later slot.
2. A false "no blob" for that slot had been on its way into the ledger, so the true record counted as a replacement.
3. The put's pointer, `payloads/XX/KECCAK`, lay on a bad sector at that moment.

**Cause.** Whoever replaces a record points all that it lists to its slot, unchecked, unless a pointer can be read. That write came just after a check had mended the pointer. Later checks took any readable pointer for right. A get that was led astray searched only what had been loaded of the ledger, and did not wait for the rest. By reading, the put's Keccak commitment also had no settlement proof after its hour.

**Fix.** A check of a confirmed put takes the pointer back, unless the other slot has a put's receipt for it, or its bytes. A get whose pointer leads nowhere waits for the ledger like any other, and still never says 404.

A payload that is only kept by `everything` or `namespaces` keeps such a pointer, and after its hour a settlement proof was sought only in the false slot. If no slot gives a proof and the pointer's slot is old, the gateway now makes a get, which searches the index, and proves the slot that it finds.

**Rejected.** To test every such pointer would let a builder make each check read from 2,048 other blobs. A get that rewrote the pointer could overwrite that of a put which is confirmed meanwhile.

**Test.** `a_confirmed_put_takes_its_digest_back_from_a_false_listing` and `a_get_that_is_led_to_a_false_listing_waits_for_the_ledger_to_load`. `a_digest_that_was_put_twice_stays_with_its_later_slot` guards the pointers that are right. `a_proof_is_sought_past_a_pointer_to_a_false_listing` covers the payload with no put.

**Cost.** Each check reads one more receipt for a payload that was put again in another slot. The 503 for an unpublished digest with a pointer takes as long as a 404. A Keccak commitment whose old slot has no proof costs a get before its refusal.

**Found by.** The seeded histories.
