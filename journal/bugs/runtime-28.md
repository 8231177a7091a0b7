# runtime-28: a disk that slows down without warning makes an "unavailable" late

**Showed.** A member whose syncs went from no time to 600 ms at a slot's start gave up 450 ms before the deadline (virtual time).

**Cause.** It timed its disk last 2 s before the start.

**Narrowed.** A member that has no header 1.5 s into the slot now times its disk once more, and that case is on time. It is not done once a header has come, since an "available"
would wait behind the timing and could lose its vote. Two syncs to time the disk and one for the verdict fit only if each takes under 830 ms.

**Open.** That attempt moves the moment, as expected: a disk that slows down at 3 s still makes the verdict late (virtual time). To be on time whatever the disk does next, a member would have to give up at the start of
every slot, which breaks promise 4. No vote is lost, since a late or missing verdict means "unavailable".

**The limit.** No design has a verdict durable by the deadline on every disk that slows down without warning. Let `t` be the last moment at which the node would still take a blob. Promise 4 puts it seconds into the slot. Take three histories
that are the same until just before `t`, when the disk begins to take longer than is left until the deadline:

1. No blob comes.
2. The blob comes at `t`, and the disk stays quick. The node syncs "available", and votes.
3. As 2, but the folder is then restored from a backup that was taken just before `t`.

At the deadline of 1, nothing that was written since `t` is durable. So the disk of 1, after a power cut, is the disk of 3. If that disk holds a verdict, it must be "unavailable", since no blob had come. Then in 3 a verdict that was voted
has changed, against promise 3. If it holds none, the verdict of 1 was not durable by the deadline.

That covers a note that is synced at the announcement and means 'unavailable, unless an "available" follows'. [The fence](../fence.md) does not help: after a reboot the client has given the slot to an earlier process in both 1 and 3. To have the client store the verdict
only moves the sync to the client's disk. What remains is to tell "unavailable" before it is durable, and forget it in a crash. That records nothing by the deadline either, and the chain already takes silence to mean the same.

**Test.** `a_member_whose_disk_slows_down_as_the_slot_starts_is_on_time` for what is fixed. `a_member_whose_disk_slows_down_just_before_it_gives_up_is_on_time` is marked as expected to fail.

**Cost.** One more sync for a member, in a slot whose header is late or missing.

**Found by.** The review, as what runtime-11 leaves.

## An independent check

This judgement is model-labelled, and was made by reading.

**It falls.** Histories 1 and 3 differ at the client, which got a vote in 3 and none in 1.

Let the node sync a note at the announcement that means "unavailable, unless the client has my vote", and let the client sync a vote before it casts it. In 1 nothing is written after the announcement, so no disk can make the verdict late.
In 3 the client gives the vote back. The client's sync is only in 2 and 3, where disks are quick. The marked test is history 1, so this design passes it, and it remains a bug.

A narrower limit is likely: a sync of an *available* that is still under way at the deadline may or may not land, so no final verdict can be told then. That is not proven here, and the marked test does not play it.
