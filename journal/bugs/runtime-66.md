# runtime-66: on a disk that is steadily slow, a verdict reached the disk after the deadline

**Showed.** Every sync took 400 ms. A member whose blob came at 3.3 s had no verdict at 4 s, and `late` at 4.15 s (real, four slots of four). One that was killed in its first sync, and was back at 2.9 s, first told "available" after the deadline (real, six of six).

**Cause.** Since [runtime-29](runtime-29.md), an "available" takes two syncs, and so did one that ended as `late`. A node gives up in time for only one. The recall of an interrupted record left no room for its sync at all.

**Fix.** The log keeps the times of its last two probes. If both say that two syncs will not fit, it writes `late` at once. A recall finishes a record only if a sync as long as the last probe's fits.

**Rejected.** To give up two syncs before the deadline, which would cost every slow member's samples that time even when its disk has recovered.

**Test.** `a_disk_that_is_known_to_have_time_for_only_one_sync_has_its_late_by_the_deadline` and `an_interrupted_available_is_finished_only_if_its_sync_has_time`, which failed before, and `one_slow_sync_before_it_does_not_make_an_available_late`.

**Cost.** That member still has no vote, where bb811bb2 had one with a single sync. That is the cost of runtime-29. A disk that recovers just after two slow probes can lose a vote that would have fitted.

**Found by.** A tester.
