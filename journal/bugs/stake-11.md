# stake-11: with shares, custodians on overloaded interfaces do not catch up

**Showed.** `crowded-repair` has 260 nodes on ten interfaces of 3,600 packets a second, and a third attack. In both versions every honest verdict is "unavailable". In version 1, six members then confirm the blob, and all 161 honest custodians serve their lines at 48 s.
In version 2 nobody confirms it, none of the 161 serves its lines at 48 s, and a reader gets nothing (simulated, scaled down, one seed).

**Cause.** Not established. Each node keeps 4 of 16 lanes, where version 1 gives it 2. In the first slot the interfaces drop 893,000 packets for 539,000. No honest node rebuilds its columns in it, where three do in version 1, and 61 never get the manifest.

**Open.** No fix has been tried. The scenario was at first only pinned to version 1, which left this failure without a test.

**Test.** The scenario `crowded-repair-shares`, which is marked.

**Found by.** The scenario, when version 2 became the default. An independent check saw that it had no record.
