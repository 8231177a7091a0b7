# gateway-65: too many small puts stopped all confirmations

**Showed.** At 1,600 puts of 200 bytes a second, confirmations fell from about 2,000 a slot to none, and 84% of the puts got no answer (real).

**Cause.** A gateway took on more puts than its port kept connections, and the port closed the busiest key's oldest.

**Fix.** Calls are limited to the connections that there are, and one that has been taken on is never closed: see [the decision](../rationing.md).

**Test.** The case `gateway_overload`.

**Cost.** With few open files, a gateway refuses puts that the blobs had room for.

**Found by.** An independent check.
