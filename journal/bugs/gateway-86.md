# gateway-86: on a chain that decides late, puts are published without being charged

**Showed.** With decisions 100 s late, each put got 503 after 64 s, was refunded, and was published. A key whose quota covered two puts could go on without limit (simulated). Any gateway serves such payloads for an hour.

**Cause.** The refund went by the put's answer, and the offer outlives that.

**First fix.** The refund stayed, and the gateway charged afterwards if the ledger listed the payload. A restart forgot those puts, and a key could overdraw by what it put during one delay of finality.

**Fix.** The price is held, on disk too, until the ledger shows what became of the offer. A repeat shares the hold, so it gets no 429. See [puts-9](puts-9.md).

A payload that was longer than a whole quota passed on a full one, and left a debt. It now gets 413, since no wait would help. A repeat of an archived one stays free.

**Test.** `a_payload_longer_than_its_quota_is_refused`, `a_put_that_fails_and_is_published_is_charged_once`, `a_put_that_fails_and_is_not_published_is_free`, `late_decisions_do_not_overdraw_a_quota` and `a_put_that_a_restart_cut_short_is_charged_if_it_is_published`.

**Cost.** As in puts-9. A key's quota must cover its longest payload.

**Found by.** Reading.
