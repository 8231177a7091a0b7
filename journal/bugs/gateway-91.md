# gateway-91: `history` named a number that the chain had skipped

**Showed.** A client sent a decision on a skipped number, was refused, and was put right after that hour. The gateway then asked for that number, and the example client's thread died of a `KeyError` (real).

**Cause.** [archive-38](archive-38.md) asked for a dispute's own number, which is that of the refused decision.

**Fix.** The gateway asks for the slot of the record that settles the number, since only that decision can end the dispute.

If it is the record that is false, its slot may be the skipped one, and the gateway cannot tell the two cases apart. So the example client now answers a skipped number with the next decision. To name only slots that the client has named lost by argument: each round would go through every decision since the dispute.

**Test.** `an_old_dispute_on_a_skipped_number_asks_for_a_real_slot`. The case of the false record stays open, and `an_old_dispute_with_a_false_record_asks_for_a_real_slot` is marked.

**Cost.** One look in the archive for each old dispute in each run, and up to a slot before the client is asked.

**Found by.** A tester, on real processes.
