# gateway-23: `everything` hid the slots that it had missed

**Showed.** A gateway with `everything` was away for over an hour, while another kept the ledger. Payloads were missing, and
`missed_slots_total` was 0 (simulated).

**Cause.** Only slots that this run had queued were counted.

**Fix.** The archive's new object `everything` says how far slots have been counted. A gateway goes through those that have expired since,
and counts each that has a blob and no receipt for all of it. So each is counted once, and none from before the setting was made.

**Test.** `a_gateway_that_keeps_everything_reports_the_slots_that_it_missed_while_it_was_away`.

**Cost.** Two small reads, a listing and a write for each slot, with `everything` only.

**Found by.** The review.
