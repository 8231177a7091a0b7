# ports-3: Nitro's requests are outside the rations of memory

**Showed.** 128 stores of 16 MiB under one key took a gateway to 3 GB in three seconds over WebSockets, and to 1.3 GB over HTTP (real).

**Cause.** A socket read up to 16 messages with no claim. Over HTTP, `Uploads::receive` dropped the claim before the body was parsed. A stream's commit and the offer port dropped theirs before hashing.

**Fix.** A socket [claims a long message before it reads it](../nitro-sockets.md). The claim is kept until the batch has been hashed and becomes a put. `receive` is gone, so no body can be had without its claim.

**Test.** `burst_of_stores` in `tests/operator_cases/nitro_within_its_memory.py`. The gateway peaked at 221 MB there (real, one run).

**Cost.** A long message in several frames does not tell its length, so it claims the most that a request may have. Such messages are read one at a time. See [ports-16](ports-16.md) and [ports-17](ports-17.md).

**Since.** `/nitro` has [lost its WebSocket](../nitro-sockets.md), and with it the tests of sockets. `nitro_within_its_memory` plays its stories over HTTP.

**Found by.** A tester, on real processes.
