# runtime-36: the disk's use no longer came round with the log's

**Showed.** `memory_and_disk_are_flat_after_the_first_hour` found 1,040 bytes more after 64 slots (virtual time).

**Cause.** [clock-8](clock-8.md) made the seal's entries longer, and its file was then begun afresh after 51 of them in place of 64. It was still bounded, but the test's two moments caught it at different lengths.

**Fix.** It takes 64 entries again.

**Test.** That one, unchanged.

**Cost.** Up to 520 bytes.

**Found by.** CI.
