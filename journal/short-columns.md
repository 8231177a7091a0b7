# A short column keeps only its used cells

**The problem.** One of five validators, with a gateway, took 315 ms a slot and 500 MB for blobs of 3 kB (real, a busy Xeon). With one band a node has all 512 columns.
It padded each to 128 KiB, extended it to 256, built its tree, and kept all that: 144 MiB for each slot in memory. A gateway gives long blocks back to the system at once,
so every slot faulted them in again.

**Decision.** A column that uses up to an eighth of the rows is checked against its root in memory that the thread reuses, with one hash for all its zero cells. It keeps its used cells,
and is extended again when its parity or a proof is first asked for. That happens at most once, so requests can make a node do little more than it did before. A thread also keeps the
fingerprint challenge of its last grid, which it used to draw again for every column.

**Result.** The goal was a tenth of both, and **it is missed.** These are *real* means over five devnet nodes without a gateway, at the full grid with blobs of 3 kB, on 32 cores (AMD EPYC) that ran two
other devnets too. Old and new took turns.

| | Before | After |
|---|---|---|
| CPU in the second slot, ms | 348, 404, 394 | 238, 230, 258 |
| In the third | 644, 592, 656 | 310, 320, 308 |
| Memory after the third (PSS), MiB | 546, 425, 539 | 160, 174, 173 |

So many columns are still extended. We suspect the nodes' rows, for which a fetch takes a proven cell from each of 256 columns, but have no profile. The next step is to see whether a node that has every column still fetches.

**Not built.** Such a node could skip its parity columns, which are nearly all that is left to hash: 32 MiB. But it would then accept a blob whose parity roots are wrong, and could not serve those columns.
