# gateway-49: two early announcements in a row stop a gateway's 404s for an hour

**Showed.** Two slots were announced 12 s and 24 s early. After ten minutes of punctual ones, the gateway's time by the chain was still 24 s ahead (simulated). A get of what
was never put waits for the ledger to get that far, and ends in 503 if that takes too long.

**Cause.** The chain's time goes by the most punctual announcement of the hour, and [gateway-45](gateway-45.md) drops only a lone early one.

**Open.** The gateway sees just the same where all clocks are 24 s behind, and its client was punctual for a moment and then lagged again. To drop those announcements would give wrong 404s
there, so no fix was made. The chain interface forbids early announcements, and a restart ends the wait.

**Test.** `two_early_announcements_stop_counting_after_ten_minutes_of_punctual_ones`, which is marked.

**Cost.** None.

**Found by.** The project's own records.
