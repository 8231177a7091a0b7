# ports-5: one listed gateway shuts all others out of a builder

**Showed.** Beside tiny offers on 5,000 connections of one gateway, none of another gateway's 12 puts was confirmed (real).

**Cause.** That of [ports-1](ports-1.md), on the offer port's one thread. A round of all connections outlasted the 4 s for which a gateway waits.

**Fix.** The same [turns by party](../time-by-party.md). A new offer still walks the whole queue, but its gateway is charged for that.

**Test.** `every_route_flooded` in `tests/operator_cases`. Another gateway's call waited for 16,573 of the flood's before, and for 16 now (real, medians).

**Cost.** As for ports-1.

**Found by.** A tester, on real processes.
