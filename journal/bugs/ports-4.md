# ports-4: unread pongs fill the memory

**Showed.** Sockets that sent pings and read nothing took a gateway to 1 GB in 2 s, even after their key was removed (real).

**Cause.** The library queued a pong for each ping, with no bound.

**Fix.** A socket [owes one pong](../nitro-sockets.md), for the latest ping, as RFC 6455 allows. A write that stalls for 30 s closes it. So does [the removal of its key](ports-6.md).

**Test.** `unread_pongs` in `tests/operator_cases/nitro_within_its_memory.py`: 614 MB before, and 79 MB now (real).

**Cost.** None.

**Since.** `/nitro` has [lost its WebSocket](../nitro-sockets.md), and with it the tests of sockets. `nitro_within_its_memory` plays its stories over HTTP.

**Found by.** A tester, on real processes.
