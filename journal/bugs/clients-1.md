# clients-1: the example chain votes twice after a restart, and forks

**Showed.** A validator that was killed after its prevote for a block prevoted nil in the same round. Three that were killed after their precommits made another block final than the fourth had.

**Cause.** Malachite 0.5 logs no proposal of another validator's, so a replay lost the step and the lock. It also sends a vote whose append has failed. The failed appends in peace had a third cause: votes that arrive before their height begins are filed under the height before, and the log drops them.

**Fix.** `Voter` syncs each vote to the store before it signs. It repeats the earlier vote of a step, and gives nil where a vote would go back a round or break a lock. So safety no longer rests on the engine's log. `Log` stands before that log: it adds proposals in their true order, files entries under the right height, and ends the process at a failed write. Giving the stored candidates to the engine at each round's start was weighed and dropped, since they would arrive after the replay, and so too late for earlier rounds.

**Not covered.** The engine does not log certificates of prevotes. A lock that rested on one is kept by `Voter`, but the restarted validator does not propose that block again by itself.

**Test.** `tests/real-chain-restarts`, and `src/tests/restarts.rs` in the example.

**Cost.** Two more syncs and two more records for each round. An earlier program cannot read a store with votes.

**Found by.** A tester, on real processes.
