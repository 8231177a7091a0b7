# A grid whose height follows its blob

**Problem.** A square of 512 holds 32 MiB, which is 2.8 MB/s at the default timing. The aim was 200 MB/s, and so 576 MiB in a slot of 3 s.
The square of 1,024 holds only 128 MiB, and the next would not fit: its pieces, fingerprints and paths all grow with the side.

## Options

| Option | At 1 GiB (*derived*) | Verdict |
|---|---|---|
| A larger square | Side 2,896 or more. Over 200 fingerprints for each column, and lanes of 32 columns. | Every short blob pays for it too. |
| Several squares in a slot | 32 manifests of 55 kB, and a sample in each. Validators cannot be dealt among them, since crashes can be chosen after the deal. | 32 times the samples. |
| A tall grid of the configured height | One manifest, and one cell for a sample. | A short blob would extend and hash 16,384 rows, and every stored file would depend on the setting. |
| **A height that follows the length, in steps of a square** | The same. | A blob that fits the square keeps its commitment, proofs and files, byte for byte. |

The columns, lanes, assignment and fingerprints do not change. The fingerprints' bound counts sets of columns, so the height plays no part in it.
Withholding a blob still takes over a quarter of the cells, so a sample is worth what it was.

Steps of a square leave up to one square of zero rows, as a short blob always has. Steps of a power of two would have needed no padded trees, but 576 MiB would then have the
manifest and the hashing of 1,024.

## Proofs that outgrow a datagram

A pair of cells with its path has 1,343 bytes in a column of 1,024, and would have 1,471 in one of 16,384.

| Option | Cost |
|---|---|
| Single cells in proven answers | 1.94 bytes and twice the datagrams for each byte read, against 1.31. A request would buy twice the bytes that it pays for. The fetcher, the handover, the audit and the second client would each need a second unit. |
| Short paths to a node that an earlier answer has proven | State in every reader, and a handover is pushed, with no earlier answer. |
| **The manifest has a root for each 1,024 cells of a column** | It grows from 563 to 808 kB at 1 GiB, which is 0.08% of the blob. Nothing else changes. |

The first was the plan. The last was found only on reading how much of the fetcher assumed pairs.

Tall grids have pages of 960 bytes, since 4,096 pages need a path of 192. The square of 1,024 was overlooked when [the sizes](path-probes.md) were first worked out: its pages take 1,361 bytes.
Shorter pages there would have made its commitment depend on the version. So such a page leaves out the header's `pages_root`, which its own path gives.

## Strands

The field has 65,536 points, less the padding of `needed` up to a power of two. So a blob has at most 57,344 strands, which every length has points for, and that is 3.5 times the most that are needed.
A bitmap of so many is sent in windows of 8,192, and members stream only blobs whose bitmaps fit one datagram.

The builder coded parity a whole coset at a time, which for a tall blob is up to 1 GiB of fresh memory while its link waits. CPU time for 0.7 blobs of parity (*real*, three runs each, on a busy machine):

| Blob | Whole cosets: all; longest stall; peak memory | Blocks of 4,096 strands |
|---|---|---|
| 576 MiB | 1.3 to 1.7 s; 1.2 to 1.7 s; 1.7 GB | 1.1 to 1.3 s; 0.5 to 0.6 s; 1.2 GB |
| 1,024 MiB | 1.0 to 1.2 s; 0.9 to 1.0 s; 2.1 GB | 1.6 to 2.0 s; 0.5 to 0.7 s; 1.9 GB |

The stall is shared among the builder's cores. Blocks of 4,096 were kept: they halve it, and bound the encoder at three blocks of 256 MiB, for more CPU at 1 GiB.

## What it costs (*real*, eight cores of a busy machine)

| Blob | Commit, best wall time | CPU | CPU for each MiB |
|---|---|---|---|
| 1,000 B, before and after | 15.8 and 15.5 ms | 46 ms | |
| 32 MiB, before and after | 20.1 and 20.8 ms (medians 30.0 and 29.2) | 63 and 62 ms | 1.95 ms |
| 33 MiB | 39 ms | 94 ms | 2.9 ms |
| 128 MiB | 95 ms | 262 ms | 2.0 ms |
| 288 MiB | 236 ms | 675 ms | 2.3 ms |
| 576 MiB | 493 ms | 1,641 ms | 2.8 ms |
| 1,024 MiB | 599 ms | 2,107 ms | 2.1 ms |

Lengths just over a power of two pay for transforms of twice the size. Beside the blob, a commitment takes one more blob of memory, for the parity of the rows, which it keeps for the next, and about 0.3 GB at 1 GiB.
`cargo bench -p larkspur-grid -- commit` repeats this.

Decoding a lane costs 0.45 ns a byte up to 2,048 strands, and about 2.5 at 9,216 and more. The guess was the cache, so decoding was tried on slices of 64 to 256 bytes of each shard, whose
cosets fit it. That gave 16 to 26 ms for 25 to 28 at 9,216 strands, and 27 to 59 for 27 to 32 at 16,384, and was dropped. With fresh pages for every buffer, both take nearly twice as long.

## The limit

`network.blob_mib` enters no hash. A slot's context carries it, and pages and strands over it are refused before any work. Files, proofs and evidence are held only to the tallest grid, so they outlive a lower
setting, and a rollup's checker need not know it.

The place of the columns in a held blob's file now follows from its header. If that is damaged, the spare copy is sought at the place of each height, from the end.

Only `side` rows have custodians, so a tall column cannot be rebuilt from rows. Readers and repairs go straight to half of the columns. A sample is still rebuilt from its row, out of the columns that cross it.

**Tests.** `properties/tall.rs` in `grid`, whose other properties now draw tall blobs too; `stories/tall.rs` and the hostile runs in `store`; the scenarios `tall` and `tall-forged`; the case `tall_blobs`.
