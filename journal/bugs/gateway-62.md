# gateway-62: a batcher that followed the guide lost batches

**Showed.** Six puts of one client were answered shuffled (real), and op-node drops frames that are out of order. The guide advised such parallel puts, and left out `da_commitment_type` (read).
After a first fix, frames that reached the gateway out of order were still confirmed in that order, and a batcher could post its answers in any order.

**Cause.** A frame was confirmed with no ground to think that the one before it would reach L1 first.

**Fix.** See [the decision](../order-of-puts.md). By default, all frames that one client has in flight together get 409. With `gateway.op_stack`, a frame is confirmed once what precedes it is on L1, within a channel and across channels.

**Test.** The cases `concurrent_batcher` and `op_batcher`, and the tests in `node/src/api/frame_order` and `gateway/order.rs`.

**Cost.** A put waits for its client's earlier ones, and 20 ms more. After a failed put of frames, the client's next waits for up to 12 s.

**Found by.** An independent check.

## What remains

A gateway with no view of L1 confirms a frame that comes alone, though the one before it is not on L1. The marked case `frames_out_of_order` shows that.
It takes a concurrent batcher whose earlier request is delayed for the whole of the later put, or goes to another gateway, or whose thread stalls for that long between its answer and its post.

**Proof that no design avoids it.** The gateway sees its clients' calls and the Larkspur network, and not L1. It gets a channel's second frame, again and again, and no blob has the first.

- In history S the batcher sends one request at a time, and the first frame is on L1. It went there as calldata, or under the commitment of the DA layer from which the rollup is just moving. op-node drops the channel, with that frame, unless the second is on L1 within 50 blocks. So the gateway must confirm within 600 s.
- In history T the batcher is concurrent, and its request for the first frame is still on its way after 600 s. op-node drops the second frame if it is confirmed.

The gateway's inputs are the same in both, so it does the same in both, and one of them loses a frame. The marked case is T, for those 600 s. A gateway that demanded a view of L1 would stall S, which follows the guide.
We choose for S. A stalled thread is no different: Alt-DA has no call by which a batcher says that it has posted, so the calls are those of a batcher that sends one request at a time.

**A view of L1 moves this bound, and cannot remove it.** While the gateway's nodes are down or stand still, it is the gateway above, so after 600 s it acts as that one.
And if a frame stays out of the inbox for 600 s and 50 blocks, the next is confirmed. The batcher may have seen it in a block that was then replaced, in which case it waits for the rest of the channel for good.
That looks the same as a thread that has stalled for so long. The unit tests `failed_nodes_leave_the_default_rule` and `a_lost_frame_holds_its_channel_for_ten_minutes` pin both choices.

## An independent check of the first proof

This judgement is model-labelled, and was made by reading. The first proof claimed that no gateway could order a concurrent batcher. The check found that it stood only for a gateway that sees nothing but the Alt-DA calls,
because L1 shows what a batcher has posted. `gateway.op_stack` grew from its design.

## An independent check of the second proof

This judgement is model-labelled, and was made by reading.

**It stands for a frame that is delayed for 600 s or more, and for a stalled thread.** It assumes a gateway with no view of L1, and that history S must work with no setting. The marked case lies inside it.

**Shorter delays stay a bug.** S only makes the gateway confirm *by* 600 s. It could hold a frame whose predecessor is in no blob for nearly that long, and would then order every frame that is a few slots late, or that went to another gateway.
That would slow S once, and cost a batcher that follows the guide nothing. Today it confirms at once. The case had this history, with three tries, before it was widened to 600 s, and no test has it now.

A gateway with a view of L1 need not stall S, since it could see the first frame there. What stalls is a gateway that demands a view and is given none.
