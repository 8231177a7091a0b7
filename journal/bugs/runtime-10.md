# runtime-10: while the example chain was halted, a restarted node served nothing

**Showed.** Two of four validators were gone, and the other two nodes restarted with their disks. After 30 s they still waited for the
chain's first answer, and a get failed (real processes).

**Cause.** The client joined its node only while the open slot was before its deadline, and a node serves only slots that it has been told
of.

**Fix.** It also joins once no block has come for the length of a slot. If it is in fact behind, the log and the clock still guard the
node's verdicts.

**Test.** `tests/real-chain-halted`.

**Cost.** None.

**Found by.** The review.
