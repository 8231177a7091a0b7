# gateway-35: a seed of the gateway's histories did not replay

**Showed.** The same seed passed in one run and failed in another, so a failure could not be studied, and could come in any run of CI.

**Cause.** Two draws were not seeded. Tokio's watch channel wakes its receivers in a random order, and a keeper starts its first round of
the older slots at a random place.

**Fix.** The node's unit tests have a watch channel that wakes in order, and the histories seed the keeper's start. A node is unchanged.

**Test.** `a_seed_replays_exactly`. The 10,000 print a fingerprint of their archives and of the requests to them, to compare between runs.

**Cost.** A seed now tries one order of waking. Other orders take other seeds.

**Found by.** The seeded histories.
