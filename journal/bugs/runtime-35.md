# runtime-35: a newcomer whose clock jumps ahead takes a slot on, and records nothing

**Showed.** `client_catches_up` failed. Its node joined, its clock then jumped by seven minutes, and a slot started 3 s later. The node had no verdict on it (real).

**Cause.** Since [runtime-34](runtime-34.md) a new tenure's wait of 8 s runs on the steady clock, and that slot's deadline came first. The wait cannot end with the jump, which is how one key told two verdicts.

**Tried.** We shortened the wait, and so the longest short break, to 6 s, and the test passed. An independent check showed that this only fitted the test. A slot that started 1 s after the jump was still lost,
and members that were back after 6.3 to 7.2 s lost 6 slots of 6, which they had decided before (real). So the wait is 8 s again.

**Fix.** In true time such a slot starts under 6 s after the join, and any newcomer sits it out. A verdict would be unsafe, since the key's last folder may be back within 8 s and decide it. So the 6 s are now
also measured on the steady clock, whenever the wall clock is set, and the node says `restarted`. Every slot that it does take on has its deadline after the wait.

**Test.** `a_newcomer_whose_clock_jumps_ahead_decides_the_slot_in_time_or_says_that_it_cannot`, and `jump_after_the_join`, which used to await that unsafe verdict. `client_catches_up` is about a client that sends what it has missed, and let the jump stand in for a wait. It now really waits for 8 s first, and is otherwise the same.

**Cost.** A newcomer whose clock jumps ahead sits out what it would have with that clock from the start.

**Found by.** CI.
