# verdict-45: where silence is trusted, nodes outside a small committee miss on crowded hosts

**Open.** It came with the fix of [admitted-1](admitted-1.md), which stays because that bug was a wrong "available".

**Showed.** In `crowded-calm`, with everybody honest, all 1,200 nodes outside the committee of 50 said `unproven`. Every member was on time, and default settings pass (simulated, scaled down).

**Cause.** Outside a committee of under 100 seats, a node counts custodians. With the whole margin for crashes that takes about 800 polls. `Schedule::counting_custodians` polls slowly to leave room for a window, and had sent about 670 by the deadline. No window passes on crowded hosts.

**Untried.** The default's pace while nearly every poll is answered. That pace did not help in `crowded-liar`.

**Test.** `crowded-calm`, which is marked in that mode.

**Found by.** The project's scenarios.
