# storm-4: after a slow spell of its disk, a ready node served nothing for as long again

**Showed.** A disk stalled for 61 s, and the node then served nothing from it for 61 s more, while it said that it was ready (real).

**Cause.** After a load for an asker the disk rested for as long as that load had taken, with its wait behind the stall.

**Fix.** The rest is half a second at most, which a waiting request outlives.

**Test.** The operator case `rest_after_a_stall`.

**Cost.** Askers get more than half of a disk whose reads take longer than that.

**Found by.** The promise check.
