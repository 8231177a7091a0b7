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
- *A clock that is put forward* during a short break counts towards it, since it may be making up for a pause of the whole virtual machine. The promise check met this: a member whose clock
  was put right by 65 minutes between its restart and its join sat the slot out, after a break of 4.5 s (real). So does one that is restarted within 4 s of such a step, or within 10 s of a long pause.
- *A clock that is set back* during a short break, to before the last renewal, ends the tenure ([runtime-21](runtime-21.md)). The promise check met this with a step of 5.4 s in a break of 1.9 s (real).

It costs one slot, and only to a member that is back before that slot's deadline.

**Tried.** An independent check noted that a newcomer owes its verdict only by the deadline, so that its wait, and with it a short break, could be 11.5 s. We built that. Members that are back after 7.6 to 11.35 s then
decided 14 slots of 16, and none before. But of 32 newcomers that joined 6.25 to 8 s before a slot, with syncs of 5 ms to 1.5 s and a client that is 2 s late, only 3 were on time, and all before (simulated).
That only moves the miss, so it was undone.

**Narrowed again.** A kill during a verdict's sync ended the tenure, since the log was sealed only afterwards. It is now sealed before the sync too. The time for which a sync has hung still counts towards the break.

A member whose log already has the open slot now [repeats that verdict and its vote](runtime-48.md), after a reboot too. To let it *decide* the slot after a reboot is as unsafe as before, since a restored image may lack a verdict that was given.

**Test.** `restart_over_a_deadline`, `a_kill_in_the_sync_of_a_verdict_does_not_end_the_tenure` and `a_member_whose_breaks_are_short_has_a_verdict_on_every_slot_for_whose_deadline_it_is_back` for what is fixed.
`a_member_that_is_back_from_a_reboot_before_the_deadline_has_a_verdict` is marked as expected to fail.

**Found by.** The promise check, as what runtime-7 leaves.

## With the fence

[The consensus client](../fence.md) now says which process has each slot, so the length of a break no longer matters, and neither does any clock. A member decides the open slot after any break on the same log.
After a reboot, or on any other folder, it decides every slot that was not given to an earlier process, so every slot that was announced while it was down.

**Test.** `a_slot_that_is_ours_is_decided_until_its_deadline`, `after_any_break_a_member_decides_every_slot_for_whose_deadline_it_is_back` and `fenced_restarts` (real).

## The limit

A member that is given a slot, reboots, and is back before that slot's deadline, at most 12 s later, skips it. No design can have it decide after every such reboot:

1. The host loses power just before it writes its verdict, and boots. Promise 2 would have it decide.
2. An image of its disk is taken at that moment. The process writes its verdict, and the host dies before it tells anybody. The image is booted elsewhere.

The second process has the same disk, the same client and the same peers in both, and no memory. If it decides in 1, it does in 2, and the validator has two verdicts on two disks. The first is told as soon as that host is
back. A word to the client or to peers before the write does not help: put the cut of 1 between the word and the write. A word after the write comes too late for 2.

That is a proof for the moment of the write. It does not show that the window must be as wide as ours, which opens at the announcement. A client that gave each slot only at its start could narrow it from 12 s to 4 s, at the price of
a call and a sync on the slot's critical path. That was not built: few hosts boot in 12 s.

`a_reboot_looks_like_an_image_from_before_a_verdict` plays both histories. `a_member_that_reboots_after_it_was_given_the_slot_has_a_verdict` is marked.

## An independent check

This judgement is model-labelled, and was made by reading.

**It falls.** The proof dismisses a word to the client before the write, but that word can carry the verdict.

The client durably keeps the first verdict that it is told for a slot, and gives it back at a join. A process that has rebooted records that one if there is one, and else decides.
With the cut between the word and the write, both histories then end with the same verdict on every disk. With the cut before the word, nothing was written anywhere. The client's record is trusted already.

It costs a call and a second sync before each vote, or none if the client's copy is the record. That may be a bad bargain for so rare a miss, but it is a design. The marked test remains a bug.
