# custody-31: two more ways for a rival's lines to replace a node's own

**Showed.** In 10 of 10,000 histories a node lost or denied lines of a blob that the chain went on to accept (simulated).

**Cause.** When a blob that was found late changed the slot's header, the bands under the old one were forgotten, and counted as missing. And after a
restart, a slot that was still ahead by the node's clock was not looked for on the disk before its live slot saved.

**Fix.** Such bands count as a rival's, so they stay until the decision, and are then read again. Every slot of the join is looked for at once, and a
live slot does not save over a file that may be under another header.

**Test.** `tests/custody-histories`.

**Cost.** A node that cannot read its file of a slot that is about to begin does not keep that slot's columns until the decision.

**Found by.** The seeded histories of custody.
