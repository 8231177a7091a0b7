# custody-18: an older slot was pending for ever with `confirm = "always"`

**Showed.** After half an hour of empty slots, a confirmation of an earlier one was still pending (simulated).

**Cause.** Only the newest slot was downloaded, and an older one's time began only with its download.

**Fix.** A slot with a known header goes before one without, and one that the chain has rejected goes last among those. Slots that wait are given up
once none of them has had a turn for two minutes.

**Test.** `crates/protocol/tests/custody/confirming.rs`, and the operator case `starved_confirmation`.

**Cost.** A node whose link is filled by a full blob in every slot says "unconfirmed" of an older one.

**Found by.** The review of 2bef8d9.
