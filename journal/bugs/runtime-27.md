# runtime-27: a member that is back from a long break or a reboot sits out the open slot

**Showed.** Of 401 slots of members under power cuts, 2 had no verdict, although the member was back in time with its log intact (real
processes). After a real reboot no member decides the slot that is open when it joins.
A member that had no verdict on the slot before sat out too, whenever it joined. A restart of 4 s that began at +0.4 s so cost that slot and
the next, and 12 of 3,431 slots of members had no verdict in a run of random faults (real processes).

**Cause.** The guard asked for a verdict on the slot before, as its sign that no other folder had been in use. And a power cut could lose the
seal, which was made afresh in each slot.

**Narrowed.** Since [runtime-30](runtime-30.md) a member decides the open slot after any break of under 7.5 s, whatever it has missed. The seal is
no longer made afresh in each slot, and a torn entry leaves the one before it. Of 313 nodes that lose their unsynced writes just after an announcement,
and are back 2 s later with no reboot, all now decide that slot, where 102 did (simulated).

**Open** for longer breaks and for reboots. These are the reasons why we know no fix that keeps promise 3.

- *Back after the start.* A newcomer that is there from the announcement owes a verdict. A log that was away for those 8 s gives its run the same
  inputs whether or not the key was such a newcomer elsewhere meanwhile.
  `a_log_that_was_away_from_the_announcement_to_the_start_cannot_tell_whether_a_standby_ran` plays both histories.
- *Back before the start.* It could decide, but then the standby, which may be back on its own log a second after the start, could not. Neither sees the other,
  so one of the two has to lose, and we chose the long break. To decide by the clock alone would also let an old folder and a slow clock change a verdict.
- *A reboot,* however quick, looks just as a restored image of the disk does, and no clock that cannot be set runs across it.

It costs one slot, and only to a member that is back before that slot's deadline.

An independent check attacked this by reading: it stands for reboots, and for breaks of over about 11.5 s. A newcomer owes its verdict only by the deadline, so a new tenure could record nothing until it must give up,
and a break could then be that long. It also misses a node that is killed while a verdict is being synced: the seal is renewed only after the sync, so even the shortest break then ends the tenure. To seal before the sync is left to try.

**Test.** `restart_over_a_deadline` and `a_member_whose_breaks_are_short_has_a_verdict_on_every_slot_for_whose_deadline_it_is_back` for what is fixed.
`a_member_that_is_back_from_a_reboot_before_the_deadline_has_a_verdict` is marked as expected to fail.

**Found by.** The promise check, as what runtime-7 leaves.
