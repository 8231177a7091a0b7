# gateway-19: a false listing gave 503 for good

**Showed.** After the hour, a digest that a blob listed over other bytes got 503 under both commitments. A restart also forgot what had been
refuted (simulated).

**Cause.** A listing was checked only when somebody asked for it, and the outcome was kept in memory.

**Fix.** A gateway reads all that each blob lists within its hour, and writes the false digests to `audits/SLOT` with the header that they
belong to. A get looks there when the archive lacks the bytes.

**Open.** A blob that was over an hour old at the upgrade, or that no gateway of the archive could read in its hour, has no audit. No fix is
possible there. Its bytes are gone, and its record looks the same whether the listing was false or was another rollup's true payload. A 404 would be
a wrong answer in the second case, so both get 503. `a_false_listing_from_before_the_upgrade_does_not_keep_a_withheld_batch_from_its_404` shows it, and is marked.
An independent check attacked this by reading, and it stood for one archive. Only another archive's audit or bytes can help, and a gateway could be made to fetch those by itself.

**Test.** `a_false_listing_does_not_keep_a_withheld_batch_from_its_404_after_the_hour`,
`a_false_listing_that_has_been_refuted_stays_so_after_a_restart`, and three stories in `histories/stories.rs`.

**Cost.** Each gateway downloads up to 22 Mbit/s more (derived: 32 MiB in 12 s), and custodians serve that. One more object for each blob
with payloads.

**Found by.** The review.
