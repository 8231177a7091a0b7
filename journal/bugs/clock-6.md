# clock-6: a gateway's other references for the time stood still in a suspension

**Showed.** After a feigned suspension of a minute, the time by the chain's announcements and by other hosts was a minute behind (unit test). A gateway whose own clock is
slow relies on those, so it could answer 404 as in [gateway-10](gateway-10.md). No such 404 was played, and no real host was suspended.

**Cause.** Both were carried forward by the monotonic clock, which leaves suspensions out. A builder's offers lapsed by it too, so one could still stand after its gateway had turned to another builder.

**Fix.** All three count the time of suspensions, which is the difference between `CLOCK_BOOTTIME` and that clock.

**Test.** `the_time_by_the_chain_and_by_other_hosts_goes_on_while_this_host_is_suspended`, and `an_offer_lapses_while_the_builder_is_suspended`.

**Cost.** A question that was waiting when the host was suspended may get a 503 in place of a 404.

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Found by.** An audit of every timer.
