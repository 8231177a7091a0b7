# runtime-6: a sync that ended after 4 s still recorded "available"

**Showed.** With a sync of 4.5 s there was no verdict at 4 s and no vote, but "available" at 7 s and after a restart (real processes).

**Cause.** The clock was read before the write and before the vote, but not between the sync and the telling.

**Fix.** The request names the deadline, and each driver gives the log its clock: the daemon, the devnet and the simulator. The log replaces
an "available" that ended late with `late`, durably, before it answers. Meanwhile the node answers 503, and never "unavailable", which a
crash could undo. A record in two phases lost: it adds a sync to every vote, and the second can be as late as the first. A process that dies
before the replacement is durable still finds the "available". It has then told nothing else, and `docs/guarantees.md` says so.

The log [no longer does that](../records-and-votes.md): such a record stays, and has no event and no vote.

**Test.** `late_available`, and `a_sync_that_ends_late_does_not_alter_its_record`.

**Cost.** A late "available" takes two more syncs.

**Found by.** The review.
