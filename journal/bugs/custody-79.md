# custody-79: empty slots that a node had not seen live delayed each of its restarts

**Showed.** After an hour without blobs, a node got a new disk and was ready in 113 s. A plain restart then waited for all of those slots again (real, scaled down). With 200 such slots it took 98 s (in virtual time).

**Cause.** The fix of [custody-73](custody-73.md) awaits a rejected slot that has no file. Only a slot that was still ahead got an empty one, and peers' denial was kept only in memory. No release had this bug.

**Fix.** Once peers have denied such a slot, the node leaves the empty file too (`Lack::Denied`). Silence leaves none. The slot is still sought, and only readiness no longer waits for it.

**Test.** `a_restart_does_not_wait_again_for_empty_slots_from_before_the_disk`.

**Cost.** One empty file for each such slot. The first start after a stop still waits for the empty slots of that stop.

**Found by.** A tester, on real processes.
