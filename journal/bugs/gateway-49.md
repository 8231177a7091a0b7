# gateway-49: two early announcements in a row stop a gateway's 404s for an hour

**Showed.** Two slots were announced 12 s and 24 s early. After ten minutes of punctual ones, the gateway's time by the chain was still 24 s ahead (simulated). A get of what
was never put waits for the ledger to get that far, and ends in 503 if that takes too long.

**Cause.** The chain's time goes by the most punctual announcement of the hour, and [gateway-45](gateway-45.md) drops only a lone early one.

**Open.** The 503s are gone: a get now waits for the ledger when it is only the announcements that are ahead. The chain interface takes none that is over 52 s early, and a 404 comes late by that lead.

The delay stays, as no safe fix is possible. The gateway sees just the same where all clocks are 24 s behind, and its client was punctual for a moment and then lagged again. We built the fix that lets an announcement count for
ten minutes. It passed this bug's test, and gave a 404 for a confirmed put in that other case (simulated), so we took it out. The chain interface forbids early announcements, and a restart ends the wait.

**Test.** `early_announcements_put_a_404_off_by_no_more_than_their_lead`, and `two_early_announcements_stop_counting_after_ten_minutes_of_punctual_ones`, which is marked.
`a_client_that_was_punctual_for_a_moment_prevents_a_wrong_404_where_all_clocks_are_behind` is the other case.

**Cost.** None.

**Found by.** The project's own records.
