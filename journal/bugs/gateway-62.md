# gateway-62: a batcher that followed the guide lost batches

**Showed.** Six puts of one client were answered shuffled (real), and op-node drops frames that are out of order. The guide advised such parallel puts, and left out `da_commitment_type` (read).

**Cause.** Each put was answered when its own read-back ended.

**Fix.** Confirmations are in order, and frames fail with an earlier put: see [the decision](../order-of-puts.md). The guide gives every setting, and says to keep to one request.

**Test.** The case `op_batcher`, and the tests in `gateway/order.rs`.

**Cost.** A put waits for its client's earlier ones, and 20 ms more.

**Found by.** An independent check.
