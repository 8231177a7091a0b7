# ports-16: a fragmented message on a slow link closes its WebSocket

**Showed.** A poster sent 2 MB in frames of 1 KiB, at a steady 2 Mbit/s. Its socket was closed as soon as another request waited (real).

**Cause.** Since the fix of [ports-3](ports-3.md), such a message claimed the 32 MiB of the longest request. Its pace was derived from that claim, so it was overdue under 4.5 Mbit/s (derived).

**Fix.** A message owes the pace of the length that its frames have announced so far, which is never more than it would owe in one frame. Headers and pings no longer count towards the pace, so they cannot keep a claim alive. A message of up to 2 MiB [claims only its length](ports-17.md).

**Test.** `fragments_on_a_slow_link_keep_their_room` and `long_fragmented_messages_all_arrive` in `crates/nitro/src/socket.rs` failed before. `fragments_that_drip_give_way_despite_pings` checks that there still is a pace.

**Cost.** The slowest sender can hold the longest request's room for about 170 s instead of 60 (derived: 60 s times the natural logarithm of 32 MiB over 2 MiB).

**Since.** `/nitro` has [lost its WebSocket](../nitro-sockets.md), and with it the tests of sockets. `nitro_within_its_memory` plays its stories over HTTP.

**Found by.** A tester, on real processes.
