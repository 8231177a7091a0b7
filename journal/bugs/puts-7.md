# puts-7: durable puts crawl and fail if decisions come a slot late

**Showed.** At one put of 100 bytes a slot, one was published in every fourth slot, and 31 of 45 failed (real).

**Cause.** A follower was offered for slots in which its predecessor was not. It then had to wait for their decisions, and so was never offered together with its own follower.

**Fix.** A follower is offered only for the slot that its predecessor is offered for, so a whole line goes into one blob. None of 45 failed, and the slowest took three slots (real). A large put that the chain's own payloads leave no room for now fails if it holds up its line, once builders have said so for ten slots.

**Failed first.** Builders refused such a put with a new status, and three refusals failed it. See [puts-14](puts-14.md). Older gateways would also have taken that status for an outage.

**Test.** `a_line_keeps_up_where_decisions_come_late` and `a_put_that_never_fits_does_not_hold_up_its_line`.

**Cost.** A line gets one blob for each wait for a decision. To go faster would break its order whenever a slot fails.

**Found by.** A tester, on real processes.
