# admitted-18: the example chain never dialled a lost peer again

**Showed.** After all links between its members had been cut, the chain stood still until they were restarted (real processes).

**Cause.** Its engine dials each peer once, and has no call to do so again.

**Fix.** An actor stands in for the engine's network. Whenever no block has come for 30 s, it replaces the real one, which dials all peers.

**Test.** `tests/real-chain-cut`.

**Cost.** A chain goes on up to 30 s after its links are back. While it is halted, its members drop their connections every 30 s.

**Found by.** The example's own README admitted it.
