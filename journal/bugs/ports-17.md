# ports-17: a fragmented message waits for another key's long upload

This ended when `/nitro` [lost its WebSocket](../nitro-sockets.md). Over HTTP, Nitro's client declares each request's length, and only that is claimed. The tests named here went with the socket.

**Showed.** Beside another key's upload of 20 MiB at 4 Mbit/s, 200 kB in frames of 1 KiB took 40 s (real).

**Cause.** Only its last frame shows how long a message is. Since the fix of [ports-3](ports-3.md), one of over 16 KiB therefore claimed 32 of the ration's 48 MiB.

**Fix.** A socket reads up to 2 MiB in search of the last frame, and then claims the true length. The 200 kB take 0.1 s (real, one run).

**Test.** `a_short_fragmented_message_passes_a_long_upload` in `crates/nitro/src/socket.rs` failed before.

**Cost.** The 16 sockets can hold 32 MiB outside the ration (derived), which adds to the worst case of [open-18](open-18.md).

**It stayed open** for longer ones. A fragmented message of over 2 MiB claims 32 MiB. Since [open-18](open-18.md) it does so in the ration of all uploads, which has from 36 to 80 MiB. In a gateway with memory to spare it then waits only while others hold over 48 MiB (derived). The marked test was `a_long_fragmented_message_passes_a_long_upload`.
A claim that grows with its message was not built: two messages that each held half of the ration would wait for each other.

**Found by.** A tester, on real processes.
