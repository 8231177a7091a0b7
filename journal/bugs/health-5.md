# health-5: changing the timing by the manual makes every node unready

**Open.**

**Showed.** From 12 s to 3 s, restarted validators answered 200 in none of 524 looks, and no put was confirmed until the chain sped up. From 12 s to 6 s, puts went on.

**Cause.** A process assumes that the chain has exactly its own timing. `Schedule::announce` takes a longer notice for a slow clock, and a longer slot for a silent chain. A builder drops an offer two of its own slots after it came.

**Untried.** Let each validator set name its timing, so that all processes change in one slot.

**Test.** `shorter_slots_by_the_manual`, which is marked.

**Found by.** Three testers, on real processes.
