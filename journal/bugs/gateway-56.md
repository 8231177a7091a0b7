# gateway-56: an early announcement counted for an hour if no other clock had been heard yet

**Showed.** One slot was announced 37 s early, before any other host had told the time. After two punctual ones the gateway's time by the chain was still 37 s ahead, which puts each 404 off by as much (simulated).

**Cause.** The fix of [gateway-45](gateway-45.md) judged an announcement only as it came.

**Fix.** The first clock to be heard judges those that came before it, by the same rule.

**Test.** `so_does_one_that_came_before_any_other_host_had_told_the_time`.

**Cost.** That of gateway-45, for these announcements too.

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Found by.** A tester, from reading.
