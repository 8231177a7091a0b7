# checks-14: a warning of overload excused three tests

**Showed.** By reading. One such warning let `default-devnet` and `release` pass with failed audits, and `gateway-under-fire` with late verdicts.

**Cause.** They shared their cores with up to 31 other tests, and were excused in place of being moved.

**Fix.** They run alone, and nothing is excused.

**Test.** Those three. On six cores of their own, each passed 2 runs of 2. With builds on the same cores, `gateway-under-fire` failed on one verdict of 4,910, which it would have excused.

**Cost.** Five minutes in the lane of tests that run alone.

**Found by.** A tester.
