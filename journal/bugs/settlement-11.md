# settlement-11: after a new deployment, every older Nitro batch is called invalid

**Showed.** The operator replaced an expired contract as the guide said. A batch that had been served then gave `certificate validation failed`, which would fork a node that syncs (real).

**Cause.** The gateway knew one contract, and took its lack of a receipt for a verdict on any block.

**Fix.** `gateway.nitro.earlier` lists the earlier contracts, each with its last block, and a batch is judged by the contract of its block. The default is safe without it. A certificate's anchor names the block in which its root was taken, and that block's bloom shows whether any contract may have taken it there. If one may, the answer is "not now".

**Test.** The end of `tests/nitro`.

**Cost.** A hostile poster can make a certificate that passes the bloom, and so stall nodes until their operator sets `earlier = []`.

**Rejected.** To say "not now" only before the deployment's block misses a batch that was posted after it, and a pruned node cannot show that block. To remember contracts in the archive does not help a new gateway.

**Since.** [The validator contract](../nitro-validator.md) has replaced the settings and the code of this fix. `tests/nitro` and the case `nitro_pool` guard what they guarded.

**Found by.** A tester, on real processes.
