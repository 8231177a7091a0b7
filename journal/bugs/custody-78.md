# custody-78: a node without a consensus client serves no repair

**Showed.** Two of three validators left, kept their nodes and stopped their clients. The third got a new disk, and fetched none of their slots, although readers got them all (real, scaled down).
It also counted them as lost, which was [custody-75](custody-75.md).

**Cause.** A MAC covers its sender's latest slot, against replays. A node without a client stays at an old slot, so it and its peers refuse each other's datagrams.

**Fix.** After an unanswered attempt, a repair makes every other request to a silent custodian as a reader, with a cookie, and all of them once that delivers (`endpoint/reading.rs`). So it sends no more than before.
Hellos have the MAC too, so a new process cannot prove the leavers' addresses. It asks those at the addresses that discovery has given, which get four short requests a slot and then three times what they send.
Only as many datagrams are read from an address as were asked of it, and a refusal without a MAC counts for nothing.

*Lost, by reading.* To accept older MACs would let replays in. To have the leaver follow its peers' slots would let a process whose client has moved on answer hellos again, and take the validator's address from its successor.

**Test.** `a_new_disk_fills_from_leavers_whose_clients_have_stopped` and `a_new_disk_fills_from_leavers_that_cannot_prove_their_addresses`, in virtual time.

**Cost.** The first attempt at each such slot is wasted. The leavers deny nothing, so their slots without a blob stay unsure until they expire.

**Found by.** A tester, on real processes.
