# admitted-8: some attacks make nodes outside the committee miss

**Showed.** The share of all honest nodes that was on time was 6% in `attack-spent-rows`, 68% in `attack-band-bulk`, 78% in `attack-incite`, 90% in `rough` and 92% in `attack-drip-thin-view` (simulated, full scale). Those scenarios expect only the committee to be.

**Cause.** Nodes outside the committee are owed no rows, so colluders can use up what they need to get past a dead band, and they bear only a few noes.

**Open.** One attempt failed. In `rough` the nodes that miss have their samples. Their views are too thin for a count, and those whose verdicts were read had heard no noes, in a window that allowed none at all.
So a node outside a small committee whose view cannot reach a count was made to subscribe from 0.2 s, in place of 2.65 s. Its median verdict came 140 ms sooner, but 36 of 687 honest nodes still missed, for 45, where 7 may
(simulated, scaled down, one slot without readers). It was not kept. In such a view a node counts on about 45 deniers, and each "astray" takes a sixth off a window (derived), so what is left is the safety of silence.

Nothing was tried against the three attacks. Owing each a row would let colluders draw 1,800 more cells from every custodian in every slot (derived), which makes verdict-15 worse, and only runs at full scale can weigh the two.

**With silence off,** on the default link, every node in `rough` had its samples by 2.6 s. But 64 of 687 recorded their verdicts just after the true deadline, because their clocks were slow (simulated, scaled down, with the first streams).
Since such a node gives up 150 ms before the deadline, that run has over 99% on time (one slot). The marked test trusts silence, and stays.

**Test.** `other_nodes_are_on_time_on_rough_links`, which is marked: since [verdict-45](verdict-45.md) 9 of 687 miss, where 7 may (simulated, scaled down). The three attacks show only at full scale.

**Found by.** The project's own records.
