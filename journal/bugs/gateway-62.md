# gateway-62: a batcher that followed the guide lost batches

**Showed.** Six puts of one client were answered shuffled (real), and op-node drops frames that are out of order. The guide advised such parallel puts, and left out `da_commitment_type` (read).

**Cause.** Each put was answered when its own read-back ended.

**Fix.** Confirmations are in order, and frames fail with an earlier put: see [the decision](../order-of-puts.md). The guide gives every setting, and says to keep to one request.

**Test.** The case `op_batcher`, and the tests in `gateway/order.rs`.

**Open.** Frames that reach the gateway out of order are confirmed in that order, as the marked case `frames_out_of_order` shows. The gateway cannot wait for the earlier frame, which another gateway may have confirmed. Nor could that stop a concurrent batcher from posting its answers in another order.

**Cost.** A put waits for its client's earlier ones, and 20 ms more.

**Found by.** An independent check.
