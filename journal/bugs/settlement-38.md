# settlement-38: an archive that is unmounted under a running gateway lists no puts

**Showed.** For up to a slot the empty list was called complete, and a relay that started then shut a root out (real).

**Cause.** The fix of [settlement-31](settlement-31.md) read a flag that is refreshed once a slot.

**Fix.** A listing or a missing object under `settlement/` counts only after a check of the archive's identity that begins after the read.

**Test.** The case `settlement_of_an_unfiled_put`.

**Cost.** One more small read for each.

**Found by.** A tester, on real processes.
