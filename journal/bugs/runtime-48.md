# runtime-48: a verdict that is on disk at a kill is no event after a quick restart, and its vote is lost

**Showed.** A member was killed 0.50 s into a slot, between writing its "available" and telling it. It joined again on its log at 0.74 s. Its new stream had no verdict and no vote, though `/chain/v1/verdicts`
later gave that verdict (real: `storm`, seed 8106, on 5995db47). Nor did any of 12 members that were restarted after they had voted repeat the events. [The interface](../../docs/chain.md) says that a new stream starts with
the verdict and the vote of the slot that has yet to reach its deadline. No answer is wrong. It costs one vote of a member that was down in the slot.

**Cause.** By reading: `RestartGuard::check_log` refuses a slot that the log has, and nothing reads the record back. A new stream starts from what this run has in memory.

**Fix.** If its log ends at a slot that is still open, a run asks the log for that record, reports it, and signs a member's "available" (`recall.rs`). The record must name the slot's randomness, and
the folder must be this key's. Proof against the builder that came after the write does not stop it, just as it does not stop a run that stays up.

**Test.** The stories in `repeated_votes.rs`, and `vote_after_a_restart` on real processes.

**Cost.** A client may get one vote twice.

**Found by.** [The promise check](../promise-check.md).
