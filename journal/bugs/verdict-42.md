# verdict-42: against `ruthless`, a few honest nodes lacked a sample at the deadline

**Showed.** 16 of 3,500 honest nodes lacked one in `attack-ruthless-turncoats` (simulated, full scale, seed 501). Other seeds had 2 to 12.

**Cause.** Each asker had its own random order of a band's custodians, and those whose lots fell among the first 28 places owed it a sample. So each of 262,500 samples
drew its servers anew, and about 7 in a slot drew none that was honest (derived). Ranks could not make up for that, because colluders who relay count as working.

**Fix.** All askers share one ring of each band, and 32 neighbours in it owe each asker. No peer's conduct has a part in that. A node now lacks a server only if
32 neighbours are all dishonest, which happens in one slot of 280. With lost answers, about one slot in 20 still has a node that misses (both derived).
[The journal](../votes-first.md) has the runs.

**Test.** `every_asker_has_an_honest_server_in_every_band`. `attack-ruthless-turncoats` now asks for every honest node's samples, though a small grid seldom showed the bug.

**Cost.** Colluders can draw 300 more cells from each custodian. A slot that does fail leaves tens of nodes without a sample.

**Still open.** Such slots remain. `every_asker_has_an_honest_server_in_every_slot` draws the rings of a day, and is expected to fail. It shows that no honest custodian owes the sample, and plays no slot.
With exactly 27 honest custodians in every band, no slot of that day failed: it takes a band that has fewer by chance.

**Found by.** The project's own records.

**Merged** with [admitted-8](admitted-8.md), whose name its test now has in its mark.
