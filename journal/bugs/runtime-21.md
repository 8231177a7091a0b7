# runtime-21: a second run of a key can report another verdict

**Showed.** A member that has said "available" comes back with no log, a lagging client and a clock that is a slot behind, and records
"unavailable" (virtual time). So does a second process on its key that gets no data (real processes, `one_key_twice`). Neither signs
anything.

**Cause.** The run's disk, its client and its clock all say that the slot is new.

**Open.** No local rule can close this. Take a new validator's first run, with an empty folder, a punctual client and no peer that answers.
Promise 2 obliges it to record "unavailable". The second run gets exactly the same inputs, so it does the same. To ask peers does not help,
since either run may be cut off. To sit out the first slots only moves the step of the clock that it takes, and breaks promise 2 for every
newcomer.

**Tried.** A log now knows whether it is the original. Unless it is, and the break was short, the node decides no slot that starts within 6 s of the join, since only
a lagging client leaves such a slot out. That closes the case in which this was first seen, a step of 6 s, and `three_faults` now demands
it. It costs a newcomer its first slot if the chain announces that over 2 s late.

An independent check attacked this by reading: it stands only for a run that no other host answers, since one that its boot nodes show to be over 6 s behind could sit the slot out.
It does not cover two cases that need no wrong clock and no lagging client, and that each have a fix left to try. A process that is stopped or suspended while a standby has its key goes on deciding, although it could end its
tenure on a gap of 8 s between two renewals. And a file system that is rolled back in place within 8 s keeps its fingerprint and its seal, which a note of the newest slot outside it, as in `/run`, would show.

**Test.** `a_lost_log_a_lagging_client_and_a_clock_that_is_a_slot_behind_bring_no_second_verdict`, which is marked as expected to fail.

**Found by.** The review, as what runtime-3 leaves.
