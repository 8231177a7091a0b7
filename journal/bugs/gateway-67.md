# gateway-67: a gateway grew to 2 GB, and kept it

**Showed.** With full blobs a gateway that only read rose to 1.8 GB, and one that put to 2.4 GB. Neither shrank (real).

**Cause.** glibc kept freed payloads in the arenas of hundreds of threads, and the bounds on bytes in flight added up to over a gigabyte.

**Fix.** See [the decision](../gateway-memory.md).

**Test.** The case `gateway_overload`.

**Cost.** Long blocks are faulted in each time.

**Found by.** An independent check.
