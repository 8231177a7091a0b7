# gateway-34: a false record keeps earlier decisions from a gateway that restarts

**Showed.** A false decision had got into an archive, both its gateways restarted, and a put of an earlier slot was damaged. Neither mended
it within the hour (simulated, in one seeded history, now and then). The loss and the dispute were both reported.

**Cause.** A node asks for its missing decisions one by one, newest first, and learns of each from the one after it. The true decision on
the false record's slot is refused, so it never asked for an earlier one, and without a decision it cannot read that slot from the
custodians.

**Fix.** When the ledger refuses a missing decision, the node asks for its other gaps first, then for the slot that the refused one names
as `previous`, and for the refused one last. That `previous` may be false, so refusals are forgotten three slots after the latest new one.

**Test.** `a_false_record_does_not_keep_earlier_decisions_from_a_gateway_that_restarts`, whose client now goes on for one more slot, since
a refusal names nothing to send. Two tests in `decisions.rs` cover the order and a false `previous`. The seeded histories demand such puts
again. They excuse an archive only once a false record has been written to it, and only for that slot's payloads, each of which may be
published once more.

**Cost.** The asking pauses for a slot at each refusal. After a refused decision with a false `previous`, the true one is asked for up to
three slots later. The false record's own slot still needs the operator, as docs/troubleshooting.md says.

**Open.** The gateway cannot tell which of its client's two decisions is true, and to take the later would let a lie undo confirmed puts. `a_true_decision_is_taken_after_a_false_one` is marked.

**Proof that no design avoids it.** A gateway cannot verify the chain's consensus. Only its client says what was decided, and votes do not: a chain may reject a blob that had enough of them.

1. In run A the client says D1 of a slot, which is false, and later D2, which is true.
2. In run B it says the same, but D1 is true and D2 is false. Puts were confirmed by D1 in between.
3. The gateway's inputs are the same.

To take D2 undoes confirmed puts in B, or denies them. To keep D1 is the bug in A. The only answer that is wrong in neither is to deny nothing and ask the operator, which is what it does. Other hosts do not decide it, since in either run they may share the faulty client or lie.

**Found by.** The seeded histories. An independent check found that their excuses were too wide.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands in part.** No gateway can tell which of its client's two decisions is true, and the marked test, which asks that the later one be taken, lies inside that.

It is wrong that the only safe answer is to deny nothing. A gateway could keep both decisions, and deny only what neither blob lists. That is right in A and in B, since one of the two is true in each.
So the stop of *all* Keccak 404s remains a bug, wherever both tables can be read.
