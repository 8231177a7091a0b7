# runtime-53: a second process that gives way is restarted, and decides the slot after all

**Showed.** A second process on a member's key found the first, and ended with status 2 at a slot's announcement. It was started again at once, and decided that very slot.
In one slot both processes voted. In the next the first said "available" and the second "unavailable", with no other fault (real, the play `doubles`).

**Cause.** [To give way](../two-runs-of-a-key.md) ends the process but not its tenure. The next run has a break of under 7.5 s, so it owes a verdict on the announced slot, and it gives way
only at the announcement after that. From its second restart on it decides every slot. `deploy/larkspur.service` restarts after 1 s whatever the status, so it does just this.

**Fix.** Before it ends, the process bars every slot that has been announced to it. The next run goes on with the tenure, sits those slots out, and gives way at the next announcement.
To end the tenure would not do: a new one sits out only 6 s, and the slot starts 8 s after its announcement (derived).

**Cost.** If the elder ends just then, nobody decides that slot, as when the twin is not restarted.

**Test.** `twin_is_restarted` in `tests/operator_cases`.

**Found by.** An independent check.
