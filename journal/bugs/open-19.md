# open-19: the fallback size leaves no margin on a narrow downlink

**Showed.** With a quarter of the default fallback of 7 MiB over a quarter of 50 Mbit/s, against 60% `ruthless`, 1 of 4 and 2 of 11 members missed on two seeds. On two more, the last was on time at 3.5 s (simulated, scaled down).

**Cause.** The size is about all that such a downlink carries under attack. Polls and the manifest do not shrink as the blob does, so this run may be harsher than the full size.
That passed: 139 of 139 members were on time, and the last at 3,358 ms (simulated, 10,000 validators with 50 Mbit/s down, 21.8% of a full blob, one slot, seed 13769).

**Open.** The first seed passes with 15% of a full blob in place of 22%, and with the fallbacks for 150 and 250 Mbit/s. The size was measured at full scale, and was not changed on the word of a smaller run. Set builders' `holdable_bytes` for a margin.
That the chain's own data ignores the size is [deadline-4](deadline-4.md).

**Tried.** The scenario passed with [another controller](../home-links.md), which lost at full size. There, today's members miss 12 MiB at 50 Mbit/s: only 19 to 40% are on time (simulated, three seeds).

**Narrowed.** Since members [give up later](../giving-up-later.md), the scenario passes on ten seeds of ten, with a p99 of 3,510 to 3,600 ms. That is past the usual 3,550 on half of them, so a member without a long record of quick syncs can still miss. The size has not been derived again.

**Test.** `scenarios/sizes/ratio-fallback.toml`, which has the worse of the two seeds. What remains has no test.

**Found by.** An independent check.
