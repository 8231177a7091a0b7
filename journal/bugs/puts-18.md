# puts-18: puts that reach no builder use up the quota, and the 429 names a false wait

**Showed.** With the builder down, two puts got 503, and the next eleven got 429 with a `Retry-After` of 520 s. A put got 200 three seconds later (real).

**Cause.** Since [puts-9](puts-9.md), a price was held until its offer had lapsed, even if the offer had never left. The wait counted every hold as spent.

**Fix.** A put that ends for lack of a builder, with no upload begun, drops its trail and so its hold. If only the holds of failed puts stand in the way, the answer is 503. A 429 counts on the holds of puts in progress for at most 12 s.

**Test.** `puts_that_reach_no_builder_hold_no_quota` and `a_quota_that_is_only_held_names_no_long_wait`.

**Cost.** A client whose puts in progress are then charged gets a second 429, with the longer wait.

**Found by.** A tester, on real processes.
