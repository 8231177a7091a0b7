# runtime-11: with syncs of 600 ms, no member was on time

**Showed.** No blob came. With syncs of 600, 600, 600 and 1,100 ms in four slots, 0, 0, 3 and 0 of 3 members were on time (real processes).
Nodes outside the committee left only 45 ms, whatever their disk did.

**Cause.** The margin was learned from earlier slots, lagged by two, and was capped at a second.

**Fix.** That margin is gone. Every node times a sync at the announcement, and a member again 2 s before the start. It gives up one and a
half such syncs before the deadline, with no cap. One slow sync is checked by a second if there is time, so that an outlier costs no vote. A
disk that stalls without warning is still late.

**Test.** `slower_syncs`, and the stories in `slow_disk.rs`.

**Cost.** One more small sync in each slot, and two for a member. Up to twice that on a slow disk.

**Found by.** The review.
