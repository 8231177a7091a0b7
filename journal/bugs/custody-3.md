# custody-3: under denial a sole holder never handed on

**Showed.** A holder that fetched a new blob in every slot had given honest custodians 132 to 190 of the 256 columns that they need, after twelve
minutes (simulated).

**Cause.** The blob with the fewest rounds went first, which was always the newest, and rounds that nobody accepted counted too. After five minutes
the handover ended (custody-4).

**Fix.** A blob goes first once more custodians have accepted one round of it than can collude, which shows that honest ones lack it. Among equals the
one that has had least of the uplink goes first.

**Test.** `crates/protocol/tests/custody/denial.rs`, and `a_holder_that_is_denied_in_every_slot_hands_on_at_all`.

**Then.** Colluders could shun the one blob that matters, and accept all others. It got only a fair share of a sole holder's uplink, and a full one took about ten minutes (simulated).

**A wrong proof** said that no order of blobs ends that: let 35 of the colluders' 60 points accept each honest blob, while the honest 35% accept the one that matters, and every slot looks the same. But the holder sees *who* accepts.
The colluders must accept 26 blobs, and the honest accept one.

**Second fix.** When blobs compete, the holder offers each to one secret panel of 128 seats (`archive/blobs/shares.rs`). Each seat votes for the least served of the blobs that it accepts, and the uplink goes by the votes.
Colluders then command about 60 parts in 95, however they spread their acceptances. One run each, simulated at full size, one holder among 10,000 scripted peers:

| Colluders accept | Honest custodians have the shunned blob after |
|---|---|
| all 26 other blobs, before the fix | about ten minutes |
| all 26 other blobs | 83 s |
| only the newest | 59 s |

*Tried.* To split a seat's vote evenly gave 77 s and 59 s. But a new blob then never caught up with an older one that the same validators lack, which `control_two_blobs_that_nobody_has_vouched_for_share_the_uplink` demands.

**What remains** is the uplink. If builders give one holder a full blob that nobody else has in every slot, each takes at least 11 s to send once and about 45 s among colluders who accept, so a queue grows (derived). That is the window of [custody-1](custody-1.md).
A blob that honest custodians and colluders both accept still goes before all that the panel shares out.

**Test.** `a_full_blob_that_colluders_do_not_accept_is_handed_on_within_two_minutes` and `colluders_that_favour_each_newest_blob_do_not_hold_up_the_one_that_they_shun`.

**Cost.** The surveys take up to a hundredth of a usual uplink (derived), and only while two blobs have takers.

**Found by.** The review of 2bef8d9.
