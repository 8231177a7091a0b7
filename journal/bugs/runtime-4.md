# runtime-4: a restarted builder signed two headers

**Showed.** A builder was back within its slot with its disk, a lagging client and a clock that was 3 s slow. It signed blobs of 5,048 and
12 bytes, and all 6 nodes kept evidence (real processes).

**Cause.** A builder kept no record, so it had two guards where a node has three.

**Fix.** It syncs a slot's number when the slot is announced, and never publishes in one that it finds there. The file lists the latest 320,
so a number that was far too high bars only itself. While the write fails or hangs there is no blob, and `/health` is 503.
The first form kept bare numbers, and a tester found that a kept folder then published nothing on a chain that had begun anew under its ID.
A slot is now known by its randomness too, without which a header is not that slot's.

**Test.** `builder_signs_twice` and `builder_disk_fails`.

**Cost.** A builder needs a working disk. Two syncs for each of its slots, 8 s before it starts.

**Found by.** The review.
