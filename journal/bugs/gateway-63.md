# gateway-63: a frame that op-node cannot parse was confirmed

**Showed.** A frame with 1,000,001 bytes of data got 200 (real).

**Cause.** Only Keccak commitments had a limit.

**Fix.** A batcher's frames are known by their layout, and a longer one gets 413: see [the decision](../order-of-puts.md).

**Test.** The case `op_batcher`.

**Cost.** A fork that takes longer frames must raise `gateway.frame_bytes_max`.

**Found by.** An independent check.
