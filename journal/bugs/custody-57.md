# custody-57: a longer custody period starved real repairs, and ended in false lost slots

**Showed.** A node that was restarted with two hours of custody answered 206 for 760 s, and then counted 225 lost slots. With a day, it did not fetch three slots that it had missed in ten minutes (real).

**Cause.** It owed every accepted slot of the new period, although all nodes had rightly deleted those under the old one. They had been due longest, so they went first.

**Fix.** The folder notes its period, once that is not the default. When the period changes, it also notes what had expired by then, and the node does not owe that. It still seeks such slots a few times, behind all others
([the design of repair](../repair.md)). The note never excuses a slot of the last hour, so a wrong clock cannot hide a loss on default settings.

Two ways that need no file lost. To owe nothing below the oldest file hides the backlog of a new disk that restarts half full. To take a run of absent old slots for expired hides a real loss.

**Test.** `a_longer_period_owes_nothing_that_had_expired` and `a_longer_period_owes_what_had_not_expired_for_longer`.

**Cost.** One empty file. A node with an empty disk has no such note, which is [custody-70](custody-70.md).

**Found by.** A tester, on real processes.
