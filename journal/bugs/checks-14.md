# checks-14: a warning of overload excused failed audits

**Showed.** By reading. One such warning let `default-devnet` and `release` pass with failed audits and repeated puts.

**Cause.** They shared their cores with up to 31 other tests, and were excused in place of being moved.

**Fix.** They run alone, and nothing is excused.

**Tried and failed.** `gateway-under-fire` runs alone too, but still excuses a verdict that is merely late on an overloaded host. Without that it failed in 2 runs of 4, each on one verdict of 4,910 that missed by under 30 ms.
Its 400 nodes share six cores, and the machine was otherwise busy. The simulator holds the same faults to the deadline.

**Test.** `default-devnet` and `release`.

**Cost.** Five minutes in the lane of tests that run alone.

**Found by.** A tester.
