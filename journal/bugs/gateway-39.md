# gateway-39: a halt of over an hour left a gap in the ledger

**Showed.** A gateway was away for the last four slots before a halt of two hours, and came back in the first slot after it. It asked for one of
those decisions only. The other slots stayed a gap, so their payloads and every unknown commitment got 503 for good, and a lost put was not
mended, although the custodians had all those blobs (simulated).

**Cause.** Custodians count their hour in slots. The decisions, and the records that a gateway checks, went by the slots' start times, which a halt moves apart.

**Fix.** A node keeps and asks for the last 302 decisions, however old. A gateway audits and mends the slots of all those.

**Test.** `a_chain_that_halts_for_hours_leaves_no_gap_while_the_custodians_have_the_blobs`.

**Cost.** After a halt, a consensus client is asked for decisions that are over an hour old. Custodians serve such blobs but no longer repair
them, so one that too many of them lose during the halt still leaves a gap.

**Found by.** A lead from reading.
