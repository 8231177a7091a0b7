# verdict-15: the worst mix on crowded hosts fails the committee

**Showed.** With `worst`, and 43 nodes to an interface of 45,000 packets a second, 17 of 17 members say "unavailable" (simulated, scaled down to a grid of 64).

**Cause.** Colluders draw about 2,400 cells from each node, and send junk of their own. The shared interface queues for up to a second and then drops, so pongs come too late for any window.

**Open.** Three attempts failed (the same run). With the cells that are owed paced at 500 a second, 7 of 17 members still missed. With at most 700 cells for nodes outside the committee, all 17 did. With none at all for those, and half the members' pings, one did, and every other node lacked its samples. Nor could pacing be enough: such an interface is filled by 21 Mbit/s of small datagrams, which is less than one colluder's uplink (derived). A member needs an interface of its own.

Two more attempts took honest traffic off the interface, and failed (the same run). With the two cuts in members' pings of [checks-2](checks-2.md), all 17 members missed. So they did when the other nodes also sent no pings
but those behind their batches, and asked for no rows, which left no such node a way to pass. Colluders still drew 1,800 cells from each node, and the interfaces still dropped 34,000 packets, for 54,000.

**With silence off,** on the default link, 16 of the 17 members held the blob in time (the same run, with the first streams). One miss in 17 is no cure, and at full scale against `ruthless` 26 of 144 did, on interfaces twice as fast ([why](../a-devnet-that-keeps-time.md#what-a-host-must-carry)).

**Test.** `the_deadline_holds_against_the_worst_mix_on_crowded_hosts`, which is marked.

**Found by.** The review.

That test failed only where silence was trusted. On default settings it passes, and has lost its mark. The marks are now those of [checks-2](checks-2.md), [open-21](open-21.md) and [open-22](open-22.md).
