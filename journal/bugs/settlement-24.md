# settlement-24: a signer that recovers within custody does not try again until custody has ended

**Showed.** A disk was read-only for 105 s of a custody of 150 s, and the root was never signed (real, scaled down).

**Cause.** Pauses between tries doubled up to ten minutes. A backlog also went from the newest slot, so the oldest could leave custody first.

**Fix.** A failure is tried again within three slots, in signers and in gateways. After the two latest slots, a backlog goes from the oldest. Blobs that keep failing take turns.

**Test.** `blobs_that_keep_failing_…` and `a_backlog_is_fetched_from_both_ends_…`, in `crates/signers`.

**Cost.** An accepted blob that nobody has is asked for 100 times in its hour, and not 11 (derived).

**Found by.** A tester, on real processes.
