# runtime-21: a second run of a key can report another verdict

**Showed.** A member that has said "available" comes back with no log, a lagging client and a clock that is a slot behind, and records
"unavailable" (virtual time). So does a second process on its key that gets no data (real processes, `one_key_twice`). Neither signs
anything. An independent check named three cases that a rule could close: a process that is paused beside a standby, a file system that is rolled back in place,
and a slow host that other hosts can tell the time. The first and the third then showed on real processes.

**Cause.** The run's disk, its client and its clock all say that the slot is new.

**Narrowed.**

- *A pause.* A run notes twice a second that it is alive. After a gap of 8 s on the steady clock, which counts a suspension, it begins a new tenure. A renewal carries the time
  at which the machine asked for it, so one that waited out the pause does not hide it. If all clocks stood still, the step that puts them right bars the slots that the pause hid.
- *A rollback.* The seal has left the folder for a tmpfs, where no snapshot reaches it. A place that is missing, on a disk or writable by others gives no seal, and so a new tenure.
  To fall back on a seal in the folder lost: a container is just where the note goes missing, and its volume may be rolled back.
- *A slow host.* A new tenure adds to its 6 s whatever its boot nodes say that it is behind, up to a minute. Peers are not asked, since a node with no folder finds them only through a boot node, and most may lie.
  The model then found that a restart with a step back could undo this, so a clock that is back before the last renewal ends the tenure too.

**Open** for the rest, which has no fix.

- *No host answers.* A new validator's first run has an empty folder, a punctual client and no peer. Promise 2 obliges it to record "unavailable". The second run gets exactly the same inputs.
  The same holds for two processes that run at once, and for a virtual machine whose clocks all stood still, until one is put right.
- *Over a minute behind.* The run cannot tell that from a boot node whose clock is ahead, and colluders can make its peers say either. With no limit, one wrong boot node would silence every newcomer for good.

**Test.** `paused_beside_a_standby` and `lost_log_far_behind` (real), which fail on c5ff08ec. `a_file_system_that_is_rolled_back_in_place_ends_the_tenure` is on the fake disk: no real file system was rolled back.
`crates/store/tests/tenures.rs` now has rollbacks, boot nodes that tell the time, and a pause between every two quarter seconds.
`a_lost_log_a_lagging_client_and_a_clock_that_is_a_slot_behind_bring_no_second_verdict`, in which no host answers, is marked as expected to fail.

**Cost.** A pause of 7.5 to 8 s or more costs the open slot, where the node used to record "unavailable" or catch up. So does each restart in a container with no shared tmpfs. A boot node whose clock is ahead costs a
new tenure up to five more slots. Each folder leaves a file of 64 bytes on the tmpfs until the next reboot. Renewals no longer write to the disk.

**Found by.** The review, as what runtime-3 leaves.
