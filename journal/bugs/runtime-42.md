# runtime-42: a slow sync and a restart make a member forget two headers

**Showed.** A member logged two headers while a sync took 7 s, and was restarted before the slot's start. It then voted "available", and the five others said `equivocation` (real).

**Cause.** The word that bars such a slot ([runtime-37](runtime-37.md)) went with a renewal of the tenure, and so shared all of its ways to fail. It waited behind a sync on the log's thread. It was dropped if another renewal was waiting.
It was not asked for while the run handed nothing on, as after a leap of its clock, although the last renewal could still hold. And it came after the line in the log.

**Fix.** To bar a slot is now a request of its own, `BarSlot`, which goes before every other output. The event loop carries it out itself, by one write to the tmpfs. It raises the first slot of the seal as that was last written, and of every
later one, and renews nothing. If that cannot be written, or the log was never read, the note is removed, which ends the tenure. The guard no longer knows of proofs.
Another thread for renewals lost: it would still race with the kill, and would leave the other three ways.

A *new* tenure has no word of the proof. It sits the slot out by rule 2 or 3 of [restarts](../../spec/verdict.md#restarts), so not if its join lags and comes over 6 s before the start as well ([runtime-47](runtime-47.md)).

**Test.** `two_headers_in_a_slow_sync`, `a_member_that_saw_two_headers_while_not_renewing_its_tenure_does_not_say_available`, `a_bar_needs_no_disk_renews_nothing_and_outlasts_a_renewal_that_was_waiting`,
`a_run_whose_disk_has_failed_from_its_start_still_bars_a_slot` and `a_bar_that_cannot_be_noted_ends_the_tenure`.

**Cost.** One write to a tmpfs on the packet path, in a slot whose builder has cheated. The simulator still queues the request at its disk.

**Found by.** A tester.
