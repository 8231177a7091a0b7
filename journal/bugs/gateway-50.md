# gateway-50: sixteen keys that read slowly keep another key from its large gets

**Showed.** Each of 16 keys read one of the longest answers at 32 KiB in 5 s. Another key's get of that length was refused. Beside 15 such keys it was served (simulated).

**Cause.** There is memory for 16 of the longest answers. One is cut off only if it has not been read for 10 s, or if its key holds more than the newcomer's would. [gateway-41](gateway-41.md) covers only keys that read nothing.

**Open.** No fix was built. A least rate would cut off honest clients on slow links, and an attacker could read just above it. A real fix would read each part of an answer again
as it is sent, so that a slow reader holds little memory. Answers of up to 32 KiB need no such memory, and are not held up.

**Test.** `sixteen_keys_that_read_slowly_cost_another_key_no_answer`, which is marked.

**Cost.** None.

**Found by.** The project's own records.
