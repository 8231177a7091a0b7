# proofs-16: the readers could not read through a node of the last version

**Showed.** Both ended with status 2 and "this node has no such route" (real). It came with the fix of [proofs-3](proofs-3.md).

**Cause.** They took only 404 for "no decision", and an unknown route is 400.

**Fix.** They take both, and warn as for any slot without a decision.

**Test.** `tests/operator_cases/newer_node.py`.

**Cost.** None.

**Found by.** A tester.
