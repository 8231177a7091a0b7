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

## No parity until it is asked for

The columns were extended by a node's own row, which it cuts from all 512 when that is a parity row, and by samples. A short column now works out a parity cell from its few
data cells, by Lagrange's weights, and a proof from eight cells and the top of its tree. After 128 such cells it is extended after all, so requests cannot make it do that for ever.
A long line keeps its data and its tree, and makes its parity when that is first asked for, which a member's and a reader's never is.

| Real: five nodes, 3 kB, the second slot; three runs in turns, beside a devnet with a full blob | Before | After |
|---|---|---|
| CPU, ms | 206, 282, 216 | 146, 68, 80 |
| Memory (PSS), MiB | 156, 156, 162 | 17, 15, 17 |

*After* has the [quicker fingerprints](commitment-speed.md#fewer-products) too, and these nodes have no gateway. **Memory meets the goal of 50 MB, and CPU misses that of 32 ms.** Coding and hashing 256 columns' parity takes 14 ms with
AVX-512, and about 25 with AVX2 (derived). No other function has over 7%.

## Where the rest goes

A profile has 90 ms in a slot of such a node (real, a very busy AMD EPYC with AVX-512).

| Part | ms | What would remove it |
|---|---|---|
| The event loop, for about 1,000 datagrams each way and its timers | 34 | Three in five of those are for samples, which a node with every column could take from them. That would save about 10 ms (derived), and was not built. |
| Rebuilding and checking the columns | 26 | Most of it only accepting parity roots unchecked. |
| Loading and checking them again, we infer for the lab's reader after the slot | 19 | A slot that nobody reads late would not pay it. |
| Saving them and the verdict, and renewing the key's tenure twice a second | 11 | Nothing that keeps the guarantees. |

One more change sums the parity of a column of up to three cells from them, 32 cells at a time, in place of two transforms. Checking all 512 columns then took 0.82 to 0.87 of its 10 to 14 ms
(five medians of 31 pairs in turns). That is about 2 ms of the 90. Summing a whole half into fresh memory gained nothing.
