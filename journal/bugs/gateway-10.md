# gateway-10: a gateway whose whole host was behind gave 404

**Showed.** Its clock and its consensus client were both 20 s behind. 8 of 8 gets for puts that another archive had confirmed were 404
(real).

**Cause.** Both of its sources of the time were on that host.

**Fix.** There is a third: the lower median of the `Date` headers of `gateway.nodes`, so that one liar cannot put off every 404. A
validator's gateway takes the clocks of its boot nodes, which it already asks every five minutes. The latest of the three counts. The limit
remains if half of those hosts are behind too.

That left out a validator with no boot node, and any gateway whose named hosts were silent: both still went by their own host alone. Now there
is no 404 until another host has told the time, and the 503 says so. A validator's gateway also asks `gateway.nodes`. If no named host answers,
it asks up to 48 proven peers over discovery, and takes the time that over a third of them have reached. A median would let 60% of colluders hide the lag. [security-15](security-15.md) has since replaced that rule.
A node in `gateway.nodes` that answered with no `Date` counted as one that agrees: see [gateway-48](gateway-48.md).
One median over both kinds of host let a validator that named itself overrule its boot node, as a tester showed (real). Each kind now has its own, and it skips itself.

At first a clock kept counting after its host had gone, so one that was ahead stopped all 404s until a restart, as a tester showed (real).
It now drops out when another is heard 330 s later. If all fall silent, their last word runs on by the monotonic clock, but since [clock-10](clock-10.md) it is no ground for a 404.

**Test.** The cases `host_behind` and `host_behind_without_boot`.

**Cost.** If more than half of those clocks are far ahead, a gateway gives 503 in place of 404. So does one that goes by its peers, if a
third of them say so, and one that has only a `peers_file`. Naming a node in `gateway.nodes` ends both.

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Found by.** The review.
