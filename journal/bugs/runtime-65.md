# runtime-65: an "available" whose second sync stalls is first told after the deadline

**Showed.** The provisional record was durable in time, and the final one's sync ended after the deadline. The log then gave out "available" (on the fake disk). A client that polls gets 503 at the deadline, and that answer later.
There is no event and no vote, and the deadline's alert does not count it. The verdict is true of the blob.

**Cause.** The final record is chosen before its own sync, whose length can only be [foreseen](runtime-29.md).

**Tried.** To tell it before that sync, which a power cut then turned into 409. That lost a verdict that had been voted.

A third record could strike it out, but a backup from before that record would then contradict the node, against promise 3. Whichever record is the last, the disk is the same whether its sync ended just before the deadline or just after it.

**Fix.** [One sync](../fence.md#one-sync-for-a-verdict), and no claim that a record was on time. A verdict has the field `available` only until the deadline. After that it is history, and only a vote shows that it was in time.

**Test.** `late_available` (real), in which the sync that makes the record ends after the deadline, and `an_available_takes_one_sync`.

**Found by.** A tester.
