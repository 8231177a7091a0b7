# custody-63: with full blobs in a small network, a restart took more than two slots

**Showed.** With 90 full blobs on its disk, a restarted node was ready after 29 to 34 s. A whole hour would take about 100 s (real, and derived).

**Cause.** Every slot counted as a backlog until its files had been read back and checked. An hour is 10 GB there, which no quicker check would read in two slots.

**Fix.** If reading back is not over after half a slot, the node checks only the header, the manifest and the length of each remaining file, and is ready if those are right. It then goes on reading all of them back.
The last columns that it wrote before the restart, which a power cut may have torn, are always read whole first. The three restarts now take 6 to 8 s (real).

**Test.** `a_restart_takes_two_slots_although_reading_back_takes_longer`, and the two tests after it.

**Cost.** After such a restart, damage within a file's lines is found up to a few minutes after the node says that it is ready. A running node takes as long to find it.

**Found by.** A tester, on real processes.
