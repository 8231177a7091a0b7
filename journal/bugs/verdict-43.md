# verdict-43: a storm of colluders' pings cost members their votes

**Showed.** 10 of 128 honest members missed the deadline in `attack-ping-storm` (simulated, full scale, seed 51002). Its colluders have uplinks of 100 Mbit/s, and send no junk.

**Cause.** A custodian sent about 1,300 pongs a second ahead of its streams, the newest first. Colluding members were owed about 2,300, and claimed them all within 0.3 s (derived).
Honest members' pongs then waited, while colluders answered their pings late. A member takes that for a queue at its own end, and puts its stream off for four times as long.
That was inferred from the code, and no member's start was traced.

**Fix.** Only one pong of an account in 500 ms goes ahead of the other replies. An honest member pings a custodian less often than that. The notice for a request that expires sooner than an honest one waits too.
All 128 members were then on time, with a p99 of 3,108 ms (the same seed, at ed0ae3d2). That commit also changed the shares of samples and repair, so the gain is not this fix's alone.

**Test.** `a_storm_of_pings_does_not_bury_a_pong` and `requests_that_expire_at_once_do_not_bury_a_notice`. CI scales the scenario down, and the streams then have more time to spare than the storm takes.

**Cost.** None was measured. A member with under 100 landmarks pings each more often, so some of its pongs wait with the colluders'.

**Found by.** [An independent check](../attacks-by-running.md#a-fourth-check).
