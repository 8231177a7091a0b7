# A gateway's memory

**Problem.** With full blobs a gateway grew to 2 GB and kept it (real). There were two causes. Its bounds allowed 16 blobs of answers, 8 of uploads and 8 of reads at once. And glibc raises its
threshold for mapping a block to 32 MiB after the first such block is freed, and then keeps payloads in the arena of whichever of hundreds of threads had them.

| Option | Verdict |
|---|---|
| mimalloc in `larkspurd` | Not measured. It would change every validator and builder too, and the devnet's nodes use glibc because it [needs least](../crates/cli/src/allocator.rs). |
| Trimming alone | A trim does not reach the top of a thread's arena, which the raised threshold lets grow to 64 MiB. |
| **A fixed threshold of 128 KiB in any process with a gateway, and a trim in each slot if it is no validator** | Payloads and segments go back when they are freed, and the trim takes what connections leave. |

So `runtime/heap.rs` stays. The [ration](rationing.md) bounds the rest: 144 MiB of payloads that are being read or sent, two and a half blobs of uploads, and six of waiting puts.

## Measured

*Real*, with blobs of 32 MiB, three validators and two gateways on loopback, on a busy machine on which some slots failed. One gateway takes puts of 1 KiB to 16 MB from six keys, at 120% of the capacity for
six slots. The other keeps everything, and serves a get of each. The burst is 80 gets and 40 proofs of a whole blob and 12 puts of one, all at once at the first. Figures are resident megabytes.

| | Peak under load: first, second | Peak in the burst | 20 s later: first, second |
|---|---|---|---|
| 0cca2d5f | 478, 552 | 2,597 | 1,477, 691 |
| With a blob more for uploads, and proofs counted threefold | 239, 159 | 501 | 101, 79 |
| **As it is,** in the one run in which no slot failed | 224, 158 | 493 | 48, 70 |
| The same, with six slots failing from the burst on | 213, 175 | 468 | 48, 45 |

In the run in which no slot failed, all 120 gets and proofs of the burst were served. The bounds would allow about 620 MB if all were reached in one moment (derived).

With 1,600 small puts a second and 4,000 connections, a gateway first took 600 MB. Bounding the copies of columns that confirmations make changed nothing by itself. The cause was each put's future, which was stored again at every level
that it was passed through. With it boxed the figure is 270 MB (real).

## What the rations did not count

With the [cache of blobs](hot-gets.md), a gateway that keeps everything reached 576 MB in a burst (real). A first trial removed two copies and raised the threshold for mapping, and reached 580.
The cause was not one copy, but many holders outside any ration. They were found by reading, and their sizes are derived.

| Holder | It held | Now |
|---|---|---|
| Uploads that were being hashed | Any number of blobs, since loopback is faster than Keccak | They keep their claim until they are hashed. |
| A get | Its segments beside their concatenation | It copies each as it comes. |
| A proof | Its payload twice more on the way to JSON | It is encoded in place, and counts threefold. |
| A get from the custodians | All its columns with their trees, and two copies | It reads 8 MiB at a time, and all gets together 32 MiB. |
| The cache | A copy beside the audit's or the keeper's | They share their bytes. Before an archive that keeps everything it has half a blob. |
| Each of four rounds of checks | A blob, also while it paused | Eight segments, unless it mends. |
| A confirmation, and an audit | A copy of the payload | Both work on the segments. |

The ration for gets went from 144 to 112 MiB, since a proof now needs 96. A get of a whole blob that has lost columns may repeat its rebuild four times (derived, not measured).

*Real*, by `tests/gateway-memory --full`, one run each, on a crowded machine. Each burst is 80 gets, 40 proofs and 12 puts of a whole blob. The changes were not measured apart.

| Peak resident MB | It has put them | It reads the custodians | It keeps everything | Served of 360 |
|---|---|---|---|---|
| 752f4551 | 478 | 560 | 568 | 237 |
| The changes, with thresholds of 2 MiB, and the whole cache | 470 | 412 | 523 | 187 |
| With four arenas, mapping from 1,200 KiB, and the whole cache | 403 | 433 | 514 | 299 |
| **As it is** | 417 | 427 | 421 | 360 |

The last run had the least load beside it, so the last column shows only that the bounds do not refuse this burst. Afterwards the three fell to 168, 138 and 119 MB. A run with the threshold of 128 KiB is left out, since most of its slots failed.
Only a process that is just a gateway has the [higher threshold](sources.md#hashing-ahead-and-memory-that-is-used-again) and few arenas.

Four arenas cost [gets of 50 kB](hot-gets.md) nothing that shows: 1,527 and 1,361 a second, against 1,123 and 1,291 for 752f4551 (real, side by side, at a load of 50 to 84).

Without `--full` the test has a smaller burst, for its cost. 752f4551 passes that at 485 and 476 MB, so it guards against gross growth only.

## What is still not bounded by 500 MB

The rations once added up to more, and now [share one budget](bugs/open-18.md). [Connections](bugs/ports-21.md) are outside it.
An independent check of 752f4551 also saw 542 MB under 1,230 small puts a second, with 391 threads (real). With these changes it saw 515 MB at 1,427 a second.
