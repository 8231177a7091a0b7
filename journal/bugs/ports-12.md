# ports-12: idle Nitro sockets keep their longest answers' memory

**Showed.** Sixteen sockets that had each read one batch of 16 MiB kept 760 MB (real).

**Cause.** The library's buffers never shrink. An answer's text was also up to 2.7 times the batch that had been claimed for it.

**Fix.** A socket [has buffers of one chunk](../nitro-sockets.md). A batch is turned into base64 as it is sent, over HTTP too.

**Test.** `idle_sockets` in `tests/operator_cases/nitro_within_its_memory.py`: 828 MB before, and 79 MB now (real).

**Cost.** None was seen.

**Since.** `/nitro` has [lost its WebSocket](../nitro-sockets.md), and with it the tests of sockets. `nitro_within_its_memory` plays its stories over HTTP.

**Found by.** A tester, on real processes.
