# custody-80: two new disks said 200 without the rejected blobs of a keeper that was away

**Showed.** Two of three validators got new disks while the third was cut off. When it was back, they fetched the accepted slots, and one was ready without 27 of 30 rejected blobs (in virtual time).

**Cause.** One denial ends the wait for a rejected slot ([custody-73](custody-73.md)), and the new disks denied the slots to each other.

**Fix.** When lines come that had been sought in vain, the node waits once more for the rejected slots that were denied while peers were silent.

**Test.** `two_new_disks_wait_for_the_rejected_blobs_of_a_paused_keeper`.

**Cost.** While a peer is down, a new disk may wait for each empty slot twice.

**Second fix.** A node that was owed nothing else was still ready while the keeper was away. A new disk's denial no longer counts ([the rule for waiting](../repair.md#when-a-wait-ends)).
`two_new_disks_wait_for_a_stopped_keeper_of_only_rejected_blobs` and `five_new_disks_wait_for_one_stopped_keeper_through_a_restart` failed before.

**Found by.** A tester's script, which was then played in virtual time.
