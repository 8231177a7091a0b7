# runtime-48: a verdict that is on disk at a kill is no event after a quick restart, and its vote is lost

**Showed.** A member was killed 0.50 s into a slot, between writing its "available" and telling it. It joined again on its log at 0.74 s. Its new stream had no verdict and no vote, though `/chain/v1/verdicts`
later gave that verdict (real: `storm`, seed 8106, on 5995db47). Nor did any of 12 members that were restarted after they had voted repeat the events. [The interface](../../docs/chain-interface.md) says that a new stream starts with
the verdict and the vote of the slot that has yet to reach its deadline. No answer is wrong. It costs one vote of a member that was down in the slot.

**Cause.** By reading: `RestartGuard::check_log` refuses a slot that the log has, and nothing reads the record back. A new stream starts from what this run has in memory.

**Open.** No fix has been tried. One would tell the record and sign it before the deadline. It must not sign if the last run found proof against the builder, or if the record is of another chain.

**Test.** `a_member_that_is_killed_between_its_sync_and_its_vote_votes_once_it_is_back`, which is marked (simulated). It shows the lost vote. No test shows the missing events on the stream itself.

No test that we found asserts that loss on purpose, but two come close. `it_decides_no_slot_that_its_log_has_even_with_a_lagging_client_and_a_slow_clock` demands that no second verdict goes to the log, and a fix must keep that.
`a_crash_at_every_write_and_sync_of_a_slot_changes_no_verdict_and_loses_no_custody` allows one vote at most over all runs, and expects some crashes to leave none. So it may fail if a fix repeats a vote.

**Found by.** [The promise check](../promise-check.md).
