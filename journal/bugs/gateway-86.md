# gateway-86: on a chain that decides late, puts are published without being charged

**Showed.** With decisions 100 s late, each put got 503 after 64 s, was refunded, and was published. A key whose quota covered two puts could go on without limit (simulated). Any gateway serves such payloads for an hour.

**Cause.** The refund went by the put's answer, and the offer outlives that.

**Fix.** The refund stays, so a put that is not published is still free. The gateway then watches the ledger until the offer has lapsed, and charges for a listing, into debt if need be. A repeat of that payload is not charged again.
To hold the charge until then would give 429 to the repeat of a put that has only been unlucky.

**Not covered.** A restart forgets the puts that are being watched, as it does those that it cuts short. A key can overdraw by what it puts during one delay of finality, and then waits that much longer.

**Test.** `a_put_that_fails_and_is_published_is_charged_once` and `a_put_that_fails_and_is_not_published_is_free`.

**Cost.** A task for each put that runs out of time under a quota.

**Found by.** Reading.
