# archive-7: without its sources, a follower denied what it had fetched

**Showed.** A Keccak commitment got 404, though the archive had its record and its bytes (real).

**Cause.** Only the settings said how far back the ledger went.

**Fix.** The archive has a `reach`, and a gateway also follows the records back from there. `history_from` counts without sources. See [the decision](../an-archive-describes-itself.md).

**Test.** `filled_history_is_not_denied_once_the_sources_are_gone`.

**Cost.** One read in each slot. A `history_from` that was never reached gives 503 in place of 404.

**Found by.** A tester, on real processes.
