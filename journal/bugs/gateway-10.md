# gateway-10: a gateway whose whole host was behind gave 404

**Showed.** Its clock and its consensus client were both 20 s behind. 8 of 8 gets for puts that another archive had confirmed were 404
(real).

**Cause.** Both of its sources of the time were on that host.

**Fix.** There is a third: the lower median of the `Date` headers of `gateway.nodes`, so that one liar cannot put off every 404. A
validator's gateway takes the clocks of its boot nodes, which it already asks every five minutes. The latest of the three counts. The limit
remains if half of those hosts are behind too, or if a validator has no boot node.

At first a clock kept counting after its host had gone, so one that was ahead stopped all 404s until a restart, as a tester showed (real).
It now counts for 330 s after it was last heard.

**Test.** The case `host_behind`.

**Cost.** If more than half of those clocks are far ahead, a gateway gives 503 in place of 404.

**Found by.** The review.
