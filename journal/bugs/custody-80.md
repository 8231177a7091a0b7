# custody-80: two new disks said 200 without the rejected blobs of a keeper that was away

**Showed.** Two of three validators got new disks while the third was cut off. When it was back, they fetched the accepted slots, and one was ready without 27 of 30 rejected blobs (in virtual time).

**Cause.** One denial ends the wait for a rejected slot ([custody-73](custody-73.md)), and the new disks denied the slots to each other.

**Fix.** When lines come that had been sought in vain, the node waits once more for the rejected slots that were denied while peers were silent.

**Test.** `two_new_disks_wait_for_the_rejected_blobs_of_a_paused_keeper`.

**Cost.** While a peer is down, a new disk may wait for each empty slot twice.

**Still open.** A node that is owed nothing else is ready while the keeper is still away. A restart in that time also ends the wait ([custody-79](custody-79.md), by reading).
`two_new_disks_wait_for_a_stopped_keeper_of_only_rejected_blobs` is marked. To wait for every keeper lost: one stopped peer and one empty slot would keep a new disk unready for an hour.

**Found by.** A tester's script, which was then played in virtual time.
