# settlement-5: an Ethereum node that is one block late makes the relay give a root up

**Showed.** With a pool in which one node was 3 s late, 12 of 12 roots that followed a handover were skipped for good (real).

**Cause.** Any refusal but `taken` ended the work on a slot, whichever block it came from.

**Fix.** No refusal is final. In [the relay's rounds](../relay-rounds.md) a root is dropped only when a final block shows that its term has passed.

**Test.** `a_refusal_by_a_node_that_is_behind_loses_no_root`, in `crates/relay/tests/stories`.

**Cost.** None.

**Found by.** A tester, on real processes.
