# settlement-36: a documented `depth` stops an upgraded gateway from starting

**Showed.** With `depth = "safe"`, which bb811bb2 documents, the gateway exited with status 2 (real).

**Cause.** The fix of [open-2](open-2.md) refused the lesser depths.

**Fix.** Both are taken with a warning, and a store still waits for finality.

**Test.** `tests/nitro`, whose gateway has `depth = "latest"` while no store may return before finality.

**Cost.** None.

**Since.** [The validator contract](../nitro-validator.md) has replaced the settings and the code of this fix. `tests/nitro` and the case `nitro_pool` guard what they guarded.

**Found by.** A tester, on real processes.
