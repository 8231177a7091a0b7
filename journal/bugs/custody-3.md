# custody-3: under denial a sole holder never handed on

**Showed.** A holder that fetched a new blob in every slot had given honest custodians 132 to 190 of the 256 columns that they need, after twelve
minutes (simulated).

**Cause.** The blob with the fewest rounds went first, which was always the newest, and rounds that nobody accepted counted too. After five minutes
the handover ended (custody-4).

**Fix.** A blob goes first once more custodians have accepted one round of it than can collude, which shows that honest ones lack it. Among equals the
one that has had least of the uplink goes first.

**Test.** `crates/protocol/tests/custody/denial.rs`, and `a_holder_that_is_denied_in_every_slot_hands_on_at_all`.

**Open.** Colluders can shun the one blob that matters. It then gets only a fair share of a sole holder's uplink, and a full one takes about ten minutes (simulated), or longer if the denial lasts.

No order of blobs ends that against 60%. Let 35 of their 60 points accept each honest blob, and say "yes" to the one that matters, while the honest 35% do the reverse. Every slot then looks the same to the holder.
Each full blob needs about 45 s of its uplink, and one comes every 12 s, so most must wait, and the builder picks which one matters (derived). What helps is more uplinks: holders now [share the work](custody-1.md), so the
window shrinks with the number of honest members that the builder has served. `a_full_blob_that_colluders_do_not_accept_is_handed_on_within_two_minutes` is expected to fail.

**Cost.** A sole holder must live that long.

**Found by.** The review of 2bef8d9.
