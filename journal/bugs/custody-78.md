# custody-78: a node without a consensus client serves no repair

**Showed.** Two of three validators left, kept their nodes and stopped their clients. The third got a new disk, and fetched none of their slots, although readers got them all (real, scaled down).
It also counted them as lost, which was [custody-75](custody-75.md).

**Cause.** A MAC covers its sender's latest slot, against replays. A node without a client stays at an old slot, so it and its peers refuse each other's datagrams.

**Open.** No fix has been tried. To accept older MACs would let replays in. A lead is for a repair to ask silent custodians as a reader does, with a cookie.
By reading, that is a new path through the endpoint, which drops cookies and answers without a MAC. Hellos have that MAC too, so a new process could not prove the leavers' addresses either.

**Test.** `a_new_disk_fills_from_leavers_whose_clients_have_stopped` is expected to fail. Its control, `a_new_disk_fills_from_leavers`, passes.

**Cost.** Nothing is lost while the leavers run. The node says 206 until a client is back or the slots expire.

**Found by.** A tester, on real processes.
