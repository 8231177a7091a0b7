# runtime-51: in the example chain, a validator that synced across a change of validators hung

**Showed.** The author of a new set's first block lost its disk. Its engine panicked during the sync, in four losses of five, and the process stayed up at block 3 (real).

**Cause.** The engine fetches five blocks ahead, and names their proposers by the set that it has then. We handed that name back, and the validator's own proposal made a second proposer of that round.
Nothing watched the engine's actors.

**Fix.** A synced block's proposer comes from the chain's own set. The process ends when a part of its engine has.

**Test.** `tests/real-chain-resync` and `a_member_ends_when_its_engine_has`.

**Cost.** None.

**Found by.** A tester.
