# custody-87: a shorter deadline made restarted nodes flap to 206

**Showed.** `deadline_ms` went from 9000 to 2000 by a rolling restart, while slots brought no blob. The two restarted nodes of four said 206 in 119 of 480 looks (real).

**Cause.** Peers deny nothing in their own quiet time, which was longer. The node took that silence for a cut, and then needed three more attempts, which fell into later quiet times.

**Fix.** A slot that has met such silence is tried again in its last 2.6 s, of which no deadline's quiet time covers more than the end. If enough deny it before it ends, no wait begins, as if they had answered at once.
To ignore silence before the slot's end lost, by reading: a node that really is cut off would be ready without its newest slot.

**Test.** `nodes_stay_ready_beside_peers_with_a_later_deadline` failed before. Of seven runs of the tester's script, six had no 206, and one had it in 1 of 480 looks (real). That may be [custody-91](custody-91.md).

**Cost.** An attempt or two more for such a slot, with under 256 validators. The tester also saw flaps when slots went from 12 s to 3 s (10 of 94 looks), which was not run again.

**Found by.** A tester, on real processes.
