# puts-35: after a restart on a late chain, the next put times out

**Showed.** With decisions three slots late, a gateway was restarted with a put in flight. The next put, of other bytes, got 503 after its whole timeout, in 8 of 8 restarts (real, scaled down).

**Cause.** Any payload may be among the last offers of the earlier run, so a put waits for those slots to be decided before it is offered ([puts-20](puts-20.md)). Two such delays pass `patience_s`.

**What was left.** Without that wait, a restored `data_dir` can publish a payload twice.

**Tried.** No wait if the stamp shows that `data_dir` is the original. The marked test then passed, and `a_folder_from_amid_a_slots_offers_leads_to_no_second_copy` failed with two copies, so that was undone. A snapshot from amid a slot's offers is the same on disk as a kill at that moment. Only a write to the archive before each offer could tell them apart, which needs a new stored format.

**Test.** `a_put_after_a_restart_on_a_late_chain_is_confirmed` was expected to fail.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. The log names the payload of each offer, so new bytes are offered at once. The test is now `a_put_after_a_restart_on_a_late_chain_is_confirmed`.
