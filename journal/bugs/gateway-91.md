# gateway-91: `history` named a number that the chain had skipped

**Showed.** A client sent a decision on a skipped number, was refused, and was put right after that hour. The gateway then asked for that number, and the example client's thread died of a `KeyError` (real).

**Cause.** [archive-38](archive-38.md) asked for a dispute's own number, which is that of the refused decision.

**Fix.** The gateway asks for the slot of the record that settles the number, since only that decision can end the dispute.

If it is the record that is false, its slot may be the skipped one, and the gateway cannot tell the two cases apart. So the example client now answers a skipped number with the next decision. To name only slots that the client has named lost by argument: each round would go through every decision since the dispute.

**Test.** `an_old_dispute_on_a_skipped_number_asks_for_a_real_slot`. The case of the false record stays open, and `an_old_dispute_with_a_false_record_asks_for_a_real_slot` is marked.

**Cost.** One look in the archive for each old dispute in each run, and up to a slot before the client is asked.

**Proof that no design avoids it.** The ledger has a record R of slot r, and the client has once sent a decision that settles r otherwise, as a skipped number.

1. In run A that decision was false. The dispute ends only if the client sends the true decision on r, and the client's other decisions say nothing of r.
2. In run B, R is false and the chain did skip r.
3. The gateway's inputs are the same, by [gateway-34](gateway-34.md)'s argument.

The slot that settles r is r in A and a later one in B, so no single number is both real and of use in the two runs. A gateway could walk back through `previous` from its latest decision, and would then name only real slots. So this is a limit only of a gateway that asks for one slot. The walk costs one call for each 256 slots since the dispute, in every round, and ends in the same state. The interface instead defines the answer for a skipped number, which is the next decision.

**Found by.** A tester, on real processes.
