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

## With the cache of blobs, the limit is missed

*Real*, one run each, on a busy machine. The load lasted four slots, and the same burst then came at each gateway in turn. The runs above had none at the second.

| Resident MB | Peak under load: first, second | Burst at the first | Burst at the second | 40 s later: first, second |
|---|---|---|---|---|
| **As it is** (cdf84e4e) | 277, 240 | 494 | **576** | 94, 113 |
| A trial | 264, 292 | 482 | 580 | 134, 108 |

So memory returns after a burst, but a gateway that keeps everything passes 500 MB during one.

The trial made three changes together, and was not kept. A get copied each segment into its answer as it came, a proof's Base64 went straight into its JSON, and the threshold for mapping a block was [2 MiB](sources.md).
We guessed that those copies made the peak, and the run does not bear that out. The higher threshold may have hidden a gain, since they were not measured apart. One of its 160 gets got a 503.
The peak has not been profiled. The cache's 64 MiB and the blobs that are open for copying are in no ration, and are the next suspects.
