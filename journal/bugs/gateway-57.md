# gateway-57: a busy client's uploads keep a quiet client's put out of every slot

**Showed.** With two builders that take turns and an uplink of 25 Mbit/s, one client kept 14 small puts waiting. Another's put of 30% of a blob got 503 after 64 s. That was so in two runs of three, and in one of ten with other sizes. On c5ff08ec it took 21 to 44 s, and was refused once under a heavier load (real, scaled down).

**Cause.** The lanes that mended [gateway-53](gateway-53.md) are first come, first served, and each client's turn is half a blob. The quiet put started too late for each builder.
Once it had started, it had only one connection's share of the uplink.

**Fix.** An upload's *depth* is what its client already has waiting or running for that builder. One that is a sixteenth of a blob deep first waits 500 ms for others to come.
It then waits for another client's upload to end, if it is deeper than that by the room beside it, which is a quarter to a half of a blob. Busy clients share that room.
It waits for none that came later than those 500 ms, or over 8 s ago. To reorder the lane would not do: the busy client's first half of a blob is under way before the quiet put comes.

**Test.** `a_quiet_clients_upload_is_in_time_beside_a_busy_ones`, `a_quiet_clients_upload_is_in_time_and_the_uplink_busy_whatever_the_sizes_and_order`, and
`an_upload_that_stalls_holds_a_busy_client_back_for_one_notice_at_most` (simulated). Beside busy puts of 7% or 3% of a blob, 3 of 8 quiet puts got 503 before, and the others took 36 to 42 s.
Now all 20 are confirmed, in 12 to 38 s. The burst of gateway-53 ends after 36 to 48 s, as before (real, scaled down).

**Cost.** A client's uploads beyond its first sixteenth of a blob begin 500 ms later. A slow upload holds back the deep ones of busy clients for up to 8 s.
The busy client has less of a full uplink: 5 of its 79 puts of 7% got 503, against 2 of 140 (real, scaled down). A quiet put needs an uplink that carries it and another third of a blob in 8 s, if a busy client is beside it.

**Found by.** A tester.
