# gateway-62: a batcher that followed the guide lost batches

**Showed.** Six puts of one client were answered shuffled (real), and op-node drops frames that are out of order. The guide advised such parallel puts, and left out `da_commitment_type` (read).

**Cause.** Each put was answered when its own read-back ended.

**Fix.** Confirmations are in order, and frames fail with an earlier put: see [the decision](../order-of-puts.md). The guide gives every setting, and says to keep to one request.

**Test.** The case `op_batcher`, and the tests in `gateway/order.rs`.

**Open.** Frames that reach the gateway out of order are confirmed in that order, as the marked case `frames_out_of_order` shows. The gateway cannot wait for the earlier frame, which another gateway may have confirmed. Nor could that stop a concurrent batcher from posting its answers in another order.

**Cost.** A put waits for its client's earlier ones, and 20 ms more.

**Found by.** An independent check.

**Proof that no design avoids it.** A batcher has frames 1 and 2 in flight, and posts each commitment when its own thread gets to it. In history A it posts them in the order of their answers. In history B the thread of frame 1 stalls after it has read its answer, and frame 2 reaches L1 first.
The gateway's inputs are the same in both, up to its last answer: Alt-DA has no call by which a batcher says that it has posted. It must answer both puts in history A, so it does in B, where op-node drops a frame.
The marked test's narrower demand fails too. A gateway that gets only frame 2 cannot tell a frame 1 that is still on its way from one that a standby on another archive has just confirmed, or that the batcher has posted as calldata. To refuse frame 2 would stall that rollup for good.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands only for a gateway that sees nothing but the Alt-DA calls.** The marked test, which has no L1, lies inside that.

It falls in general, because L1 shows what a batcher has posted. A gateway that watches the batch inbox can answer frame 2 only once frame 1 is there, as a commitment or as calldata, and whoever confirmed it.
That is right in both histories. It needs an Ethereum node and the inbox's address, and is no faster than one request at a time.
