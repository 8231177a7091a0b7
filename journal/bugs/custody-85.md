# custody-85: a new network with one validator down stayed at 206

**Showed.** The chain had had one slot without a blob before its nodes first joined, and one validator of 20 was not started. The other 19 were at 206 after 150 s and 11 accepted blobs (real).

**Cause.** Every folder was newer than the slot, so all said *unknown*, and only an answer from each validator ended [the wait](../repair.md#when-a-wait-ends).

**Fix.** If the chain has rejected every slot from before the folder, and the node has seen a header of none, it does not wait for the last 5%, by heads and by stake.
To drop the condition on the chain lost, by reading: 31 new disks of 32 would be ready without the rejected blobs of the one keeper.

**Test.** `a_new_network_gets_ready_with_a_twentieth_down` failed before. `new_disks_wait_for_one_keeper_in_twenty_unless_the_chain_has_rejected_everything` guards the condition.

**Cost.** If the chain has rejected a whole custody period, 95% get new disks at once and the rest are away, the new disks say 200 without those blobs. They see just what a launch shows, and go on asking ([custody-94](custody-94.md)).
With more than 5% down the wait remains ([custody-89](custody-89.md)), and it also lasts until the chain has decided those slots.

**Found by.** A tester, on real processes.
