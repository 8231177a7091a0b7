# A smaller archive: what went, and what had to stay

**Problem.** The archive, the fetch engine and the reader had 4,830 lines and 67 tuning numbers. Each feature had brought its own queue, its own
gatherer of lines and its own timers. The aim was to lose 1,500 lines and 20 numbers. We lost about 220 lines and 17 numbers, with
[the mends to the handover](handing-on.md#no-number-of-rounds-is-enough) counted in. Nearly everything else answers an attack or a fault that has a test.

Figures are *simulated* on one seed, or come from the *bench* of [holding the blob](holding.md), as the slower of two runs.
The live slot changed a little between "before" and "after" too.

## What went

| Before | Now | What it cost |
|---|---|---|
| Repair, the download, the intake and the reader each waited for the manifest and gathered lines, and two fell back from bare pairs to proofs. | The engine does each of those once. | Nothing. |
| Rows and members each had a table of quotas and a queue. | One queue of claims, with rows first. | A row cannot be claimed before the deadline, when nobody needs it. |
| Requests for bands on disk had a waiting room of their own. | The uplink and the disk draw from one. | Nothing in `squatters` or `hostile-flood` (below). |
| A peer that let a request lapse rested for 0.2 to 3.2 s. | Peers with fewer lapses go first, as they already did. | Nothing: 9.09 s for the worst download, against 9.10 (*bench*). |
| The downlink was reserved by the odds that a trial is answered. | It is reserved in full, and what does not come is handed back. | Nothing: 8.52 s against 8.53 (*bench*). |
| A handover had a bound on its rounds, three passes and a delay. | Rounds grow rarer. | About 19 rounds of offers after an honest slot, in place of 12 (*derived*). |
| An intake saved on a timer, and bounded its acceptances. | It saves when the disk is free, and keeps one acceptance for each validator. | A band may take two saves. |
| Coded pages expired sooner than their band. | They go with it. | The pages of up to four bands stay in memory. |
| Limits on unanswered saves, on declines, on spare units across lines, and three gaps between tries | Each uses the number that did the same job elsewhere. | Nothing that we could measure. |

| *Scaled down*, before and after | Before | After |
|---|---|---|
| `reads`, grid 128: 32 KiB, p50 and p99 | 159, 689 ms | 150, 594 ms |
| The same, whole blobs | 402, 737 ms | 403, 646 ms |
| The same, rows on disk, p99 | 6.5 s | 6.6 s |
| `squatters`, grid 64: reads, p50 and the worst | 3.1, 5.2 s | 2.7, 5.7 s |
| `hostile-flood`, grid 64: rows on disk, p99 (the first three changes only) | 6.6 s | 6.6 s |

## Members that were unconfirmed at 12 s

Under `hostile-worst` a member passed at 2.7 s and then took 9 s over a blob that fills its link for 7. It received 59 MB in that slot. The downlink was
the bottleneck, and a second of it went to colluders who pass their trial and send the next window late. A band tried strangers whenever its proven peers
were busy, so it met colluder after colluder. Now it tries nobody new while six of its peers owe it pairs, and windows are small.

| Peers, window (*bench*, 32 MiB) | silent | half | late after its trial | late after 32 pairs |
|---|---|---|---|---|
| 6 strangers at once, 8 to 96 pairs | 7.63 s | 8.05 | 8.78 | 9.10 |
| 6 in all, 8 to 96 | 7.58 | 8.37 | 8.44 | 9.29 |
| 6 in all, always 8 | 7.77 | 8.47 | 8.85 | 8.36 |
| 3 in all, always 8 | 7.90 | 9.06 | 8.36 | 8.36 |
| **6 in all, 4 to 12** | 7.70 | 8.38 | 8.13 | 8.53 |

| Full scale, the measured world, one slot | Before | After |
|---|---|---|
| `hostile-worst`: confirmed, p50 and the last | 11,747 ms; 6 of 142 never | 11,050 and 11,420 ms |
| `hostile-liar`, on the built-in world: what an honest node sends for rows | 0.42 MB | 0.44 MB |
| `deny-most-small-worst`: the committee's p99 | 2,783 to 2,799 ms, on the built-in world | 2,741 ms |

That leaves 0.6 s. A member whose verdict comes after about 3.3 s still misses the slot's end, and only a shorter blob or a faster link would change that.

## What had to stay

These were switched off on the *bench*, with a full blob:

| Rule | Without it |
|---|---|
| Reservations that nothing came for are handed back. | 10.9 s for 8.4, against colluders who send half. |
| Datagrams that come unreserved are set against those. | 9.1 s for 8.1, against late ones. |
| Spare pairs are asked for only with room to spare. | 8.1 s for 7.7, even against silent ones. |

These were not switched off, because the journal or a test already says what happens:

| Rule | Why it stays |
|---|---|
| Bare rows, about 150 lines | Rows would cost an honest node [0.99 MB for 0.42](row-completion.md#one-row-and-no-proofs), and a test bounds that. |
| Bare columns | A whole blob would [miss its target by luck](reads.md#long-reads-go-without-proofs), and they take no code that rows do not. |
| Columns from rows | It is how a band that all its custodians lose comes back. |
| A standing for each goal | A peer may hold only some columns of its band. |
| Growing waits between repairs, and their revival after a gap | With one fixed wait, each slot without a blob is sought for an hour. |
| The scrubber's own round | A period for each band would leave damage to a young slot for six minutes. |
| The endpoint's parked messages, replay filter, distrust, hints of a move and second addresses | Each has its story in `stories/endpoint.rs` or `stories/addresses.rs`, and none does another's job. |
