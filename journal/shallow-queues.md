# Shallow queues and policers

**Problem.** With queues of 16 kB before downlinks of 250 Mbit/s, or a policer with that bucket at the builder's own rate, no validator voted in five slots (*real*, grid 256).
A strand's seeds left back to back, and it needs all but three. There are two causes, and each has its own cure.

## Before a distributor: interleave

| Option | Verdict |
|---|---|
| More parity | A burst loses over half of a strand. |
| Send a fixed number of strands in turns | After the builder's pause, strands are due one at a time, so each would still leave alone. |
| One seed at a time | No segmentation offload is left. |
| **Each strand in runs of four seeds at 25 Mbit/s, with other strands in the gaps** | 20 strands at once at 500 Mbit/s, and 400 at 10 Gbit/s. A run is still one packet to the kernel. |

The gaps are counted in the uplink's own time. By the clock, the pacer's lead of 5 ms would allow a strand one run for each wake-up, and a late driver would slow every strand.

*Simulated, scaled down:* 1,024 nodes with 100 Mbit/s up, grid 256, one slot, seeds 11 and 12. The members' verdicts, in ms:

| Case | Median before | After | p99 before | After |
|---|---|---|---|---|
| Calm, builder at 500 Mbit/s | 514, 515 | 516, 519 | 562, 549 | 570, 547 |
| Calm, builder at 10 Gbit/s | 469, 470 | 476, 482 | 527, 504 | 533, 512 |
| 60% silent | 902, 926 | 904, 923 | 1,127, 1,377 | 1,118, 1,399 |

That is up to 12 ms, the time that one strand now takes. At grid 512 it is 23 ms (*derived*). With the lab's new `links.policer_kb = 16` on every downlink and no jitter, the calm median is 506 ms.

## At the sender: space

The pacer gives out 5 ms of the uplink at a time, which is 312 kB at 500 Mbit/s, and the card sends that at its own rate. The simulator never showed it, since its uplink is a queue.

| Option | Verdict |
|---|---|
| `SO_MAX_PACING_RATE` or `SO_TXTIME` | They do nothing without the `fq` discipline, which is no default. |
| A shorter lead in the machine | Each late wake-up of the event loop would idle the link. |
| A strict token bucket in the sending threads | It never makes up lost time, so a busy host would seed at a fraction of its rate on every path. |
| **For nodes: bursts of 6 kB, and one long burst once 10 ms are lost** | A path with a deep queue loses no rate. A policer drops only the pieces of that burst. |
| **For builders: the same, with 90 ms of calm between long bursts** | Each long burst ruins all the strands under way. A thread that loses over a tenth of its time now gives that up. |

The spacing is by bytes and ahead of the kernel, so it holds however runs are packed. But a packet for segmentation offload can then be 6 kB at most, where it was 64 kB.

Wrong guess: that a late thread could be forgiven one more burst. It already sends the burst that it slept for and the next one together, and three overflow 16 kB.

## The other senders

| Sender | Burst | Now |
|---|---|---|
| A node of up to 25 Mbit/s | 5 ms, which is 16 kB | As before. It saves a thread and its wake-ups. |
| A faster node | 156 kB at 250 Mbit/s | Spaced like a builder, readers' answers included. |
| Many senders to one member or reader | Not bounded by any sender | As before: it asks again for what is lost. |
| The doctor's measurement of a rate | 370 kB | As before, since the burst is the measurement. Behind a policer it can read too low. |

## On real processes

Three validators and five slots, on a machine with three to twenty times more work than cores (*real*, one run each). Builders first had no calm (0e0d184d), which was the second wrong guess: it passed at grid 256 and failed at 512.

| Case | Calm | Slots in which all voted | Lost on the way | Mean verdict |
|---|---|---|---|---|
| 8 MiB, queues of 16 kB before 250 Mbit/s | none | 5 | 13% | 0.97 s |
| 8 MiB, a policer of 16 kB at the builder's 500 Mbit/s | none | 5 | 47% | 1.19 s |
| 32 MiB, queues of 16 kB before 1 Gbit/s | none | 5 | 0.1% | 1.50 s |
| 32 MiB, that policer | none | 4, and at most 2 under more load | 36% | 3.16 s |
| The same, run beside it | 90 ms | 5 | 12% | 2.45 s |
| 32 MiB, a policer of 6 MB | none | 5 | 0 | 1.85 s |
| The same, run beside it | 90 ms | 5 | 0 | 1.97 s |

So the calm costs a starved builder about 6% where no policer is. No idle machine and no link over 1 Gbit/s was measured.

**Test.** `shallow_queues` in `tests/operator_cases`, and the unit tests of `interleaving.rs` and `spacing.rs`.
