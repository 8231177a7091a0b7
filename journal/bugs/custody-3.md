# custody-3: under denial a sole holder never handed on

**Showed.** A holder that fetched a new blob in every slot had given honest custodians 132 to 190 of the 256 columns that they need, after twelve
minutes (simulated).

**Cause.** The blob with the fewest rounds went first, which was always the newest, and rounds that nobody accepted counted too. After five minutes
the handover ended (custody-4).

**Fix.** A blob goes first once more custodians have accepted one round of it than can collude, which shows that honest ones lack it. Among equals the
one that has had least of the uplink goes first.

**Test.** `crates/protocol/tests/custody/denial.rs`, and `a_holder_that_is_denied_in_every_slot_hands_on_at_all`.

**Cost.** Colluders can shun the one blob that matters. It then gets only a fair share of the uplink, and a full one takes about ten minutes
(simulated).

**Found by.** The review of 2bef8d9.
