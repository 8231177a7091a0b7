# runtime-53: a second process that gives way is restarted, and decides the slot after all

**Showed.** A second process on a member's key found the first, and ended with status 2 at a slot's announcement. It was started again at once, and decided that very slot.
In one slot both processes voted. In the next the first said "available" and the second "unavailable", with no other fault (real, the play `doubles`).

**Cause.** [To give way](../two-runs-of-a-key.md) ends the process but not its tenure. The next run has a break of under 7.5 s, so it owes a verdict on the announced slot, and it gives way
only at the announcement after that. From its second restart on it decides every slot. `deploy/larkspur.service` restarts after 1 s whatever the status, so it does just this.

**Open.** A process that gives way should end its tenure first, so that the next run sits the announced slot out. No key votes both ways meanwhile, since "unavailable" is never signed.

**Test.** `twin_is_restarted` in `tests/operator_cases` is expected to fail.

**Found by.** An independent check.
