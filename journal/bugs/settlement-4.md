# settlement-4: one item that fails stops the relay until the contract expires

**Showed.** One flipped bit in an old handover or in a root's certificate stopped all relaying. So did a revert without data, for a root from before the contract's first term (real).

**Cause.** A round ended at its first error, and the handover came last. The gateway failed a whole term if only its handover was damaged.

**Fix.** In [the relay's rounds](../relay-rounds.md) each item has its own retries. The relay reads which two terms the contract takes, and needs no revert data. The gateway serves a term's parts apart, and live certificates from memory.

**Test.** `a_damaged_root_holds_up_…`, `a_handover_goes_at_once_…` and `roots_from_before_…`, in `crates/relay/tests/stories`. The case `settlement_objects`.

**Cost.** An older root that keeps failing holds the next term's roots back for up to an hour.

**Found by.** A tester, on real processes.
