# gateway-19: a false listing gave 503 for good

**Showed.** After the hour, a digest that a blob listed over other bytes got 503 under both commitments. A restart also forgot what had been
refuted (simulated).

**Cause.** A listing was checked only when somebody asked for it, and the outcome was kept in memory.

**Fix.** A gateway reads all that each blob lists within its hour, and writes the false digests to `audits/SLOT` with the header that they
belong to. A get looks there when the archive lacks the bytes.

**Open.** A blob that was over an hour old at the upgrade, or that no gateway of the archive could read in its hour, has no audit. No fix is
possible there. Its bytes are gone, and its record looks the same whether the listing was false or was another rollup's true payload. A 404 would be
a wrong answer in the second case, so both get 503. `a_false_listing_from_before_the_upgrade_does_not_keep_a_withheld_batch_from_its_404` shows it, and is marked.
An independent check asked whether a gateway could fetch another archive's audit by itself. An audit has no proof, though. We gave an archive a false one, and it denied a payload that had been
published (`a_true_listing_with_no_audit_is_not_denied_and_would_be_on_an_audit_from_a_liar`, simulated). Only the listed bytes themselves can be checked against the header, and no gateway keeps false ones unless it keeps `everything`. Where nobody has
them, as in the marked test, nothing can be fetched. Where somebody does, the operator can copy them in, and a route for that would be a new feature.

**Test.** `a_false_listing_does_not_keep_a_withheld_batch_from_its_404_after_the_hour`,
`a_false_listing_that_has_been_refuted_stays_so_after_a_restart`, and three stories in `histories/stories.rs`.

**Cost.** Each gateway downloads up to 22 Mbit/s more (derived: 32 MiB in 12 s), and custodians serve that. One more object for each blob
with payloads.

**Proof that no design avoids it.** This is for a blob that nobody has read in its hour, of a slot with no certified root.

1. In run A the table lists digest h over other bytes, and the payload P with that digest was never published.
2. In run B the table is the same, and the bytes are P, which is another rollup's.
3. After the hour the gateway has the header, the table and its proof. The header commits to the bytes, but hides which they are from anybody who lacks them, and the gateway does not have P.

So it cannot tell A from B, and a 404 is wrong in B. A witness who still has the bytes, or whom the gateway trusts, would decide it. Settlement's signers are such a witness: a certified root covers only true listings. That is not built. It would add their honesty to what a 404 assumes, and would cover only slots that were certified, which the marked history's is not.

**Found by.** The review.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands for a slot with no certified root,** and the marked test lies inside it. It is the same limit as [archive-14](archive-14.md).

For a certified slot a design exists, which is the one that [open-17](open-17.md) needs. The proof also says nothing of a future format in which a listing must prove its digest.

**Merged** with [archive-14](archive-14.md), whose name its test now has in its mark.
