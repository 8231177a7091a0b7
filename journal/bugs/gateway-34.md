# gateway-34: a false record keeps earlier decisions from a gateway that restarts

**Showed.** A false decision had got into an archive, both its gateways restarted, and a put of an earlier slot was damaged. Neither mended
it within the hour (simulated, in one seeded history, now and then). The loss and the dispute are both reported.

**Cause.** A node asks for its missing decisions one by one, newest first, and learns of each from the one after it. The true decision on
the false record's slot is refused, so it never asks for an earlier one, and without a decision it cannot read that slot from the
custodians.

**Open.** It was found too late for a fix to be tested. The way to try is to ask for the slot before a refused decision too, and to put the
refused one last. The trap is a false `previous`, which no client could answer. Until then, undo the false decision as docs/rollups.md says,
within the hour. The seeded histories do not demand such a put of that archive.

**Test.** `a_false_record_does_not_keep_earlier_decisions_from_a_gateway_that_restarts`, which is expected to fail.

**Cost.** None.

**Found by.** The seeded histories.
