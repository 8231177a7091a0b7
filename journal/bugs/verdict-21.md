# verdict-21: one lost batch of subscriptions cost a node of a small network the slot

**Showed.** With 272 validators, 60% silent and views of 90%, none of 17 members passed when the pings behind their first batch were dropped. All 15 did when later pings were, and so did all 24 nodes with a full view (real processes).
One member in 46 missed in the same way with no fault, on a busy machine. So did one of 36 with a full view, while 5% were down. For both the cause is an inference.

**Cause.** A batch counts only if one of the sixteen pings that follow it within 20 ms is answered, and it was never sent again. In so small a view the other batches are too few for any window.

**Fix.** Subscriptions [went with silence](../silence-deleted.md). A poll that is lost is repeated, which `a_member_whose_uplink_loses_all_its_first_polls_sends_them_again` and `a_count_passes_though_all_its_first_yeses_were_lost` show. The rest of this file is of 4bc85499.

**The first fix.** A member with up to twelve batches repeats as many as three that it has not seen to leave in 400 ms. In the model of one member, 99 of 100 now pass after such a loss, where none did, and 100 without it. It has not run on real processes.

We had thought that each sending would be a further try for colluders, and would lower the limit. It is none. Colluders can choose which batches count, and the limit allows for every such choice already. A repeat has the same witnesses, so it adds
no choice, and can only add to the subscriptions that arrive. The batch counts once, and from when a sending of its own was seen to leave.

**What is left.** Other nodes repeat nothing. In a small network they subscribe from 2.65 s, so a repeat's window would end after they have given up (derived). They do not vote.

**Test.** `a_member_of_a_small_network_passes_although_one_batch_is_lost`, whose listener now repeats as a node does, and `a_member_whose_uplink_loses_all_its_batches_sends_them_again` on the node itself. A third of the seeded histories of withheld blobs repeat without limit.

`another_node_of_a_small_network_passes_although_one_batch_is_lost` shows what is left, in the model of one node, and is expected to fail: none of 100 passes after the loss, and 99 without it.

**Cost.** At most 348 datagrams of such a member in a slot.

**Found by.** The promise check.
