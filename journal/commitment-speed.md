# The commitment's speed, beside three other libraries

**Problem.** A commitment to 32 MiB took 30 ms on eight cores of a Xeon, where coding and hashing need 9. The aims were 15 ms, and half the time of
the fastest other library. **The check meets the second. The commitment just misses it, and 15 ms has not been shown.**
[earlier-figures.md](earlier-figures.md#the-commitment) has the comparison.

All times are real, in ms, and are the range of three runs' medians. The machine was an idle AMD EPYC with AVX2, and without AVX-512 or GFNI.

| Design | One thread | Eight |
|---|---|---|
| Extend the whole grid, then hash it (`Grid::commit`) | 264 to 284 | 44 to 51, and 35 to 38 in a process that had freed gigabytes before |
| Keep only the upper right quarter, and hash each column while it is in the cache | 158 to 170 | 35 to 40 |
| **The same, with its memory kept for the next slot, and four lines gathered at once** (`Grid::of_blob`) | 156 to 169 | 29 to 32 |

An honest builder never reads a cell, so the 128 MiB were written for nothing. The lab reads them all, and a grid now makes them when it is first asked.
The price is about 33 MiB that a builder keeps between slots. The strands' encoder no longer copies the blob, and makes 1,536 strands in 16 to 19 ms on
eight threads, or 39 to 42 if the allocator gives it fresh pages.

**What bounds it.** Eight threads are 5.3 times as quick as one. On one core with AVX-512 and GFNI it takes 53 to 67 ms at best, of which coding and
fingerprints are 41%, hashing 26% and gathering cells 17%. At the same scaling that is 10 to 13 ms on eight (derived). No idle machine of that kind was at
hand, and one with a load of 66 gave 16 at best. Without GFNI a multiplication takes eight table look-ups, and the 43 fingerprints of each data column take
nearly twice as many multiplications as the whole code (derived). Karatsuba's method would save a quarter of the look-ups, and was not tried.

The simulator's table still charges a commitment what it cost before, which errs on the slow side.

**What the comparison hides.** The quickest other library, commonware's Reed-Solomon, proves nothing about its encoding to the holder of one shard. Its ZODA
does, as our fingerprints do, and takes 50 times as long to commit. `celestia-types` codes no square wider than 128 shares, so it got four squares and
used four threads. `rust_eth_kzg` also makes every cell's proof, which our custodians make from their own lines.

## Fewer products

Three later changes, timed in turns on the same kind of machine. Each cell has three runs' medians, in ms. **15 ms is still missed.**

| | Commit, one thread | Eight | Check, eight |
|---|---|---|---|
| Before | 161, 161, 161 | 28.3, 27.1, 30.8 | 16.7, 15.6, 18.5 |
| Fingerprints by Karatsuba's method, four pairs to each load, and their last dot product in vectors | 129, 130, 138 | 22.9, 20.9, 25.2 | 11.2, 10.3, 13.3 |
| Transforms multiply by a byte where the factor is one, as in 15 levels of 16 | 115, 116, 171 | 22.1, 24.8, 23.1 | 10.0, 9.6, 12.4 |
| Rows and data columns in turns, and a buffer for each thread (another machine, where *before* took 28.7, 29.5, 30.3) | | 21.6, 20.7, 22.4 | 11.6, 12.4, 11.1 |

Only the first is clearly beyond the noise on eight threads. They are still 5.3 times as quick as one, where the check's are 7 times; we take that to be the memory's bandwidth.
With GFNI one busy core went from 53 to 51 ms, and hashing is now 37% of that. With AVX2 the fingerprints and the hashing have a third each.
The method of four Russians would take a third of the fingerprints' arithmetic but as many loads (derived), and was not built.

## With GFNI

These are real times in ms on eight threads of an idle AMD EPYC with AVX-512 and GFNI. Each cell has three runs' medians, taken in turns.

| | Commit |
|---|---|
| `commonware-coding`, Reed-Solomon with BLAKE3 at 2x | 46.3, 44.5, 46.5 |
| Larkspur | 16.5, 15.1, 16.7 |
| **With prefetching** | 15.8, 14.3, 15.8 |

**So a commitment takes about a third of the other's time there, and meets 15 ms in only one run of three.** The derived 10 to 13 was too hopeful: eight threads use 94 to 104 ms of CPU, where one uses 71.

Copying cells is 24% of one thread's time, since each run of 2 KiB is in a page of its own. Prefetching them, and the fingerprints' next rows, took that to 14% and saved 6 to 7% of the CPU
(five medians of 31 pairs in turns, on the same machine when it was busy). On eight idle threads it saves 4 to 5% of the time. What bounds the ratio on any processor is that we code and hash 128 MiB, and the other 64.
