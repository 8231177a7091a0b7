# checks-13: `tests/real-chain-staked` failed now and then

**Showed.** In one run of CI, the chain's own data was in no block after two minutes. The processes' logs were not kept.

**Cause.** Probably too little processor time. The test uses a whole core on average, in bursts before each deadline, but had no recorded cost, so the runner counted a third of one.
It ran beside `gateway-under-fire`, which uses 2.5. If the first slot is missed, the chain fails over, and the data waits at a builder that gets no further turn.

That was reproduced only by load. With 2.5 copies to a core, the first slot was missed in 30 of 180 starts, with late "no header" verdicts. With a core or more each, it was in none of 15.
A rare race of another kind is not ruled out.

**Fix.** The test runs alone, and no assertion has changed. The costs of all real-time steps are recorded. In CI, the runner prints the ends of a failed test's logs.

**Test.** `tests/real-chain-staked`.

**Cost.** About a minute in the lane of tests that run alone.

**Found by.** CI.
