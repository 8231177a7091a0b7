# custody-56: repair got nowhere among slow disks, and called readable slots lost

**Showed.** Two of six validators got new disks while a read took the others 2 s. After two minutes they had 1 and 4 of 24 slots, and answered 200 with the rest as `lost_slots` (real).

**Cause.** An attempt ended after 1.5 s of silence, just before the peer's load did, and by the slot's next turn the peer had dropped the band. One "absent" among five peers counted as a miss.

**Fix.** See [the design of repair](../repair.md). A custodian says "busy" while its disk is slow, an attempt waits longer for busy and silent peers, and it pauses for a live slot where it used to end.
A miss takes answers from clearly more peers than can collude, with nobody busy, after every way has been tried. That also ends what remained of [admitted-12](admitted-12.md).

**Test.** `crates/store/tests/repairs/slowness.rs`, and the histories beside it.

**Cost.** While over a fifth of the validators keep silent, or one says "busy", a slot that is truly lost keeps the node at 206 until it expires.

**Found by.** A tester, on real processes.
