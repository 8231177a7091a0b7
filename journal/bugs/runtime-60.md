# runtime-60: a pause cost a slot that no standby could have decided

**Found by.** A review of the cost of [claims](../claims.md).

**Showed.** A node that woke from a long pause 7 s before a slot's start had no verdict on that slot (virtual time). With a longer notice it lost every slot that was announced during the pause.

**Cause.** The guard noticed the pause only at its next tick. An announcement that was handled before that counted as the old tenure's, and the new one left it out.

**Fix.** The guard looks for a pause before it admits a slot. That is the order in which the two came whenever the tick won the race.

**What stays.** A slot that starts within 6 s of the waking is still lost, as after a reboot ([runtime-27](runtime-27.md)). A waking node's client lags by the pause, so only the clock keeps it from a slot that a standby has decided,
and the standby's clock may be 6 s ahead. Claims cannot replace that rule, since registrars forget them at a restart and those of bb811bb2 keep none.

**Test.** `a_slot_that_is_announced_during_a_pause_is_decided_if_it_starts_late_enough`.

**Cost.** None.
