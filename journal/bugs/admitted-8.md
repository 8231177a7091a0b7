# admitted-8: some attacks make nodes outside the committee miss

**Showed.** The share of all honest nodes that was on time was 6% in `attack-spent-rows`, 68% in `attack-band-bulk`, 78% in `attack-incite`, 90% in `rough` and 92% in `attack-drip-thin-view` (simulated, full scale). Those scenarios expect only the committee to be.

**Cause.** Nodes outside the committee are owed no rows, so colluders can use up what they need to get past a dead band, and they bear only a few noes.

**Open.** Nothing was tried. Owing each a row would let colluders draw 1,800 more cells from every custodian in every slot (derived), which makes verdict-15 worse, and only runs at full scale can weigh the two.

**Test.** `other_nodes_are_on_time_on_rough_links`, which is marked: 89% are on time (simulated, scaled down). The three attacks show only at full scale.

**Found by.** The project's own records.
