# stake-6: with one band, a member that some relays passed over denied a full blob

**Found by.** A tester, on real processes.

**Showed.** The stakes were 50, 45 and 5, and the first validator did not relay to the last. That one said "unavailable" in 4 of 4 slots. So did one of ten equals that six passed over.

**Cause.** The others completed, which ended the seeding and the relaying. With one or two bands a member neither streams nor downloads, so only repair was left.
A mate lent 32 pieces for each lane, which suits a band with 14 honest custodians. A lane needs up to 512, and there may be one honest mate.

**Fix.** In such a slot, with or without stakes, a mate's quota is multiplied by 64 times its share of the band, rounded up. Any quarter of the band then lends a whole lane.
With stakes the asker also deals the stripes at random. They followed the order of a draw by weight, so a light mate was nearly always asked for the same one.

**Test.** `a_passed_over_member_repairs_from_one_mate`, in `crates/protocol/tests/stories/stake_splits.rs`. The tester's first case now passes on real processes, at grid 256.
In the second, all four honest members held the blob in three slots. In the fourth none had a verdict when asked, on a host that was badly overloaded.
The nodes that were not passed over stalled too, and all logged their verdicts at one instant. One more run passed all four slots.

**Cost.** In sets of one or two bands, colluders can draw more repair from an honest uplink. Repair goes after relaying, and the mate that has had least goes first.
