# gateway-49: two early announcements in a row stop a gateway's 404s for an hour

**Showed.** Two slots were announced 12 s and 24 s early. After ten minutes of punctual ones, the gateway's time by the chain was still 24 s ahead (simulated). A get of what
was never put waits for the ledger to get that far, and ends in 503 if that takes too long.

**Cause.** The chain's time goes by the most punctual announcement of the hour, and [gateway-45](gateway-45.md) drops only a lone early one.

**Fix.** A get now waits for as long as the ledger grows, so it ends in its 404. For an hour that comes later, by as much as the announcement was early.
[No design can do without that wait](../how-far-the-chain-has-got.md#hosts-that-are-all-behind). Letting an announcement lapse after ten minutes gave a wrong 404, and so did ignoring it (simulated).

**Test.** `early_announcements_put_a_404_off_by_their_lead_at_most_and_not_for_good`.

**Found by.** The project's own records.
