# open-5: a restart forgot the punctual announcement

**Showed.** A gateway and its only reporter were 30 s behind in clock and client. After a restart, 4 confirmed puts got 404 (real).

**Cause.** The pace was only in memory.

**Fix.** It is noted in `data_dir`, by the boot's ID and the uptime. No 404 is given before that has been read.

**Not covered.** After a reboot, or after an hour of lagging, such a gateway has the same inputs as a punctual one. The guide states that assumption.

**Test.** `a_punctual_announcement_counts_after_a_restart`.

**Cost.** A restart no longer ends the delay that an early announcement causes.

**Open.** [No design can tell the two apart](../how-far-the-chain-has-got.md#hosts-that-are-all-behind). To remember the announcement for good would let one early one delay every later 404.
`a_gateway_that_has_lagged_with_all_hosts_for_an_hour_denies_no_put` shows it, and is marked.

**Found by.** A tester, on real processes.
