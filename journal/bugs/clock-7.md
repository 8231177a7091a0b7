# clock-7: the cases that set a clock failed now and then

**Showed.** The case `slow_gateway_clock` once ended just before it started its slow gateway (real). Its last output was not kept.

**Cause.** At that point it asked the `faketime` wrapper for its library's path. The wrapper fails if a semaphore with its process ID exists, which was shown by
planting one. Processes that are killed leave those behind, and that machine had 316 for 32,768 IDs.

**Fix.** The cases look for the library themselves. It works beside such a semaphore.

**Test.** `stale_semaphore`, which starts a node with a set clock beside a wrapper that always fails.

**Cost.** None.

**Found by.** A run of the cases.
