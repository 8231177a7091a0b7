# gateway-45: one early announcement stopped a gateway's 404s for an hour

**Showed.** One slot was announced 45 s before its start, and all later ones on time. Gets of what was never put then ended in 503, with `/health` at 200 (real, for the
three minutes that were watched).

**Cause.** The chain's time goes by the most punctual announcement of the hour, and an early one passed for that.

**Fix.** A lone announcement that was over 4 s early by other hosts' clocks stops counting when the next one is not.

**Test.** `a_lone_early_announcement_stops_counting_once_other_hosts_and_the_next_one_deny_it`.

**Cost.** Where this host's clock and the others are all behind, one punctual announcement among late ones no longer makes up for that. Two early ones in a row
still put 404s off for the hour, since they look like a punctual client among slow clocks. The chain interface forbids them, and a restart ends it ([gateway-49](gateway-49.md)).

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Found by.** A tester.
