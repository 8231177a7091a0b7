# gateway-68: health and metrics missed a gateway that could not put

**Showed.** `/health` said 200 while no builder listed the gateway, and while its `data_dir` was full. Puts whose clients gave up were in no metric, and the series of 503s was missing until the first (real).

**Cause.** Nothing tried the builder or the folder unless a put did, and calls were counted only when they were answered.

**Fix.** A gateway tries both in each slot, and says 206 if either fails. A builder that is merely away counts only once puts have failed. A call that is dropped is counted with the code 499, and every series starts at zero.

**Test.** The cases `gateway_that_cannot_put` and `op_batcher`.

**Cost.** A request and a small synced write in each slot.

**Found by.** An independent check.
