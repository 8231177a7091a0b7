# ports-11: strangers who only connect take over a core

**Showed.** 8,000 empty connections a second took 1.03 cores of a validator, where a quarter is promised (real).

**Cause.** Accepting, evicting and closing were charged to nobody. Each eviction also walked all 2,048 claims.

**Fix.** That work is charged to the strangers' quarter, and may take a sixth of a core. The rest lets a newcomer show its key meanwhile. A ration keeps each party's claims in the order in which they are due.

**Test.** `accepting_stays_within_a_quarter_of_a_core` in `crates/http`.

**Cost.** A flood of connections fills the kernel's queue at a lower rate than before, and new connections then wait or are tried again. Open ones are not touched, so a consensus client should keep its own.

**Found by.** A tester, on real processes.
