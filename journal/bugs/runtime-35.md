# runtime-35: a newcomer whose clock jumps ahead takes a slot on, and records nothing

**Showed.** `client_catches_up` failed. Its node joined, its clock then jumped by seven minutes, and a slot started 3 s later. The node had no verdict on it (real).

**Cause.** Since [runtime-34](runtime-34.md) a new tenure's wait of 8 s runs on the steady clock, and that slot's deadline came first. The wait cannot end with the jump, which is how one key told two verdicts.

**Open.** We shortened the wait, and so the longest short break, to 6 s, and the test passed. An independent check showed that this only fitted the test. A slot that started 1 s after the jump was still lost,
and members that were back after 6.3 to 7.2 s lost 6 slots of 6, which they had decided before (real). So the wait is 8 s again. In true time such a slot starts under 6 s after the join, and any newcomer sits it out.
What is wrong besides is that this one does not say so.

**Test.** `jump_after_the_join`, which is marked. `client_catches_up` is about a client that sends what it has missed, and let the jump stand in for a wait. It now really waits for 8 s first, and is otherwise the same.

**Cost.** One slot, to a node whose clock jumps ahead within 4 s of a join that began a tenure.

**Found by.** CI.
