# ports-11: strangers who only connect take over a core

**Showed.** 8,000 empty connections a second took 1.03 cores of a validator, where a quarter is promised (real).

**Cause.** Accepting, evicting and closing were charged to nobody. Each eviction also walked all 2,048 claims.

**Fix.** That work is charged to the strangers' quarter, and may take a sixth of a core. The rest lets a newcomer show its key meanwhile. A ration keeps each party's claims in the order in which they are due.

**Test.** `accepting_stays_within_a_quarter_of_a_core` in `crates/http`.

**Cost.** A flood of connections fills the kernel's queue at a lower rate than before, and new connections then wait or are tried again. Open ones are not touched, so a consensus client should keep its own.

**Second fix.** Beside 12,000 attempts a second, a consensus client's new connection took 0.8 to 1.8 s at the median. It now takes 1 ms, and 41 ms at worst (real, one run each).
While the strangers' time is spent, a socket filter drops their SYNs, and the loop empties the kernel's queue without resting. `127.0.0.1`, `::1` and the last eight addresses that have shown the JWT pass the filter, and have a sixteenth of a core without a turn.
`a_trusted_party_passes_a_flood_of_connections` tests it. The cost is that a burst of honest connections beyond the budget waits for TCP's retry, a second or more.

**Still open.** A rollup's new connection still waits for seconds, and so does a remote consensus client's first after a start. So does any that shares its address with the flood, as behind a proxy: nothing tells them apart before they are read.
That flood also took 0.5 of a core before the second fix and 0.6 after, on a busy machine, where a quarter is promised. The cause was not found. The first script measured 0.31.
A port of the chain's own would end that for the consensus client. The marked test is `a_trusted_party_passes_a_flood_from_its_own_address`.

**Found by.** A tester, on real processes.
