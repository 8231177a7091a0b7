# runtime-11: with syncs of 600 ms, no member was on time

**Showed.** No blob came. With syncs of 600, 600, 600 and 1,100 ms in four slots, 0, 0, 3 and 0 of 3 members were on time (real processes).
Nodes outside the committee left only 45 ms, whatever their disk did.

**Cause.** The margin was learned from earlier slots, lagged by two, and was capped at a second.

**Fix.** That margin is gone. Every node times a sync at the announcement, and a member again 2 s before the start. It leaves room for such
a sync, with no cap, and for half as much again up to 450 ms. Only two slow syncs in a row are believed. The first form of this believed a
single one if there was no time for a second. On a busy machine whose disk stalled for seconds, 11 of 12 nodes then said "unavailable" of an
honest blob, half of them within 0.7 s of the start (real processes). So a member is on time with syncs of up to 2 s that began before its
last timing, and of up to 3 s if they began before the announcement. A disk that stalls without warning is still late: the only way round
that is to give up at the start of every slot.

**Test.** `slower_syncs`, and the stories in `slow_disk.rs`.

**Cost.** One more small sync in each slot, and two for a member. Up to twice that on a slow disk. A node whose disk is slow twice and then
recovers gives up earlier than it need have.

**Found by.** The review. A tester found the fault of the first form too, with one sync of 4.3 s.
