# gateway-49: two early announcements in a row stop a gateway's 404s for an hour

**Showed.** Two slots were announced 12 s and 24 s early. After ten minutes of punctual ones, the gateway's time by the chain was still 24 s ahead (simulated). A get of what
was never put waits for the ledger to get that far, and ends in 503 if that takes too long.

**Cause.** The chain's time goes by the most punctual announcement of the hour, and [gateway-45](gateway-45.md) drops only a lone early one.

**Fix.** Under [the new rule](../how-far-the-chain-has-got.md) no time is derived from announcements. An early one holds up 404s until its own slot is decided, and leaves nothing behind.
While the rule went by the time, letting an announcement lapse after ten minutes gave a wrong 404 (simulated), and was taken out.

**Test.** `early_announcements_put_a_404_off_only_until_their_slots_are_decided`.

**Found by.** The project's own records.
