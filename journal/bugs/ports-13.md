# ports-13: stalled Nitro sockets hold up other keys' gets

**Showed.** While three keys read nothing on their sockets, another key's gets took up to 28 s (real).

**Cause.** A socket held each answer's claim unpaced, so only its timeout of 30 s freed that.

**Fix.** A socket [sends the same paced answer as HTTP does](../nitro-sockets.md). It gives way, and is made again when its client reads on.

**Test.** `stalled_readers` in `tests/operator_cases/nitro_within_its_memory.py`.

**Cost.** A slow reader's batch may be read from the archive more than once, and each read counts in its key's bytes.

**Since.** `/nitro` has [lost its WebSocket](../nitro-sockets.md), and with it the tests of sockets. `nitro_within_its_memory` plays its stories over HTTP.

**Found by.** A tester, on real processes.
