# puts-22: an offer whose trail is lost takes a durable put out of its line

**Showed.** An ordinary put was offered, and `data_dir` was then restored. A durable put of the same bytes got 202 behind others of its client, and the old offer published it before them (simulated).

**Cause.** A put is kept out of a line while an earlier offer of it stands, and that went by its trail alone.

**Fix.** If the archive shows that trails are lost, or the stamp does not show that `data_dir` is the original, any payload counts as offered until the ledger has the slots of those offers. Meanwhile a durable put is acknowledged only if no other waits in its line.

**What was left.** A snapshot from amid the last slot's offers looks whole, and so does a copy whose restore leaves the stamp in place. The same rule after every start would close that, but each restart amid offers would then hold a line's 202s for three slots, or for as long as the chain takes to decide. Naming each offer in the archive first would add a write to every put's path. Neither was built.

**Test.** `an_offer_from_before_a_wipe_cuts_no_line`, `an_offer_that_a_copy_has_just_missed_cuts_no_line`, and `put_model`. `an_offer_that_a_snapshot_has_just_missed_cuts_no_line` was expected to fail.

**Cost.** After a wipe or a restore amid offers, a line's 202s wait for up to three slots, or get 503 on a chain that decides late.

**Found by.** `put_model`, once it checked the order across restores.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. An ordinary put's window is in the archive's copy of the log too. A durable put of those bytes waits for it, and gets 200. The test is now `an_offer_that_a_snapshot_has_just_missed_cuts_no_line`.
