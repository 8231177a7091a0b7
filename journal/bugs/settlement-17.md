# settlement-17: under a rate limit or a high base fee, the relay never raises its tip

**Showed.** With one 429 in 30 s, or a base fee of half the limit, a root whose tip was too low never got in (real).

**Cause.** Any error made the relay forget its fees. Its first offer could be at the limit, where no replacement is possible.

**Fix.** A transaction keeps its fees across errors. The first offer leaves room under the limit. A raise is at least the present price, and follows "underpriced" after 15 s. Time alone raises nothing.

**Test.** `the_tip_is_raised_…`, `a_restarted_relay_outbids_…` and `fees_do_not_climb_…`, in `crates/relay/tests/stories`.

**Cost.** Above about 80% of the limit there is no room, so the only offer has twice the usual tip.

**Found by.** A tester, on real processes.
