# Direct seeding, and small blobs

**Decision.** The builder sends pieces and pages straight to their relays if five times what a healthy network needs would leave within 400 ms.
At the full size that is a blob up to 5% full, on a link of at least 1.1 Gbit/s. Everything else goes in strands. What a healthy network
needs leaves at once, and the rest after a pause.

All figures are simulated at full scale, one slot each. *Columns* is the time at which steady honest nodes had their columns on disk, in ms:
median / 99th percentile / last.

*Direct seeding has since [been removed](deletions.md).*

## The problem

Three hops are the price of a scarce builder. With a small blob or a fast link, the builder can be its own distributor. It then needs no rounds
either: every piece is new and goes to one custodian, so nothing is sent twice. But a strand's pieces are 2.35 times its seeds, since the builder
sends the parity lanes too. And a band now gets its *own* honest share of them, which is a sixth in the weakest, where rounds give every band
the network's 35%.

Straight to *every* custodian is out of the question at any size: the manifest alone would be 540 MB (derived).

## Where it wins

| Blob, builder | | `calm`: columns | Committee p99 | `hostile-liar`: columns | Committee p99 |
|---|---|---|---|---|---|
| 1%, 10 Gbit/s | strands | 327 / 380 / 433 | 616 | 653 / 814 / 907 | 1,204 |
| | **direct** | 249 / 301 / 336 | 584 | 448 / 580 / 747 | 1,097 |
| 10%, 10 Gbit/s | **strands** | 350 / 409 / 442 | 615 | 619 / 753 / 896 | 1,206 |
| | direct | 279 / 340 / 390 | 630 | 484 / 690 / 1,181 | 1,233 |
| Full, 10 Gbit/s | **strands** | 531 / 616 / 662 | 772 | 1,051 / 1,200 / 1,278 | 1,356 |
| | direct | 650 / 725 / 769 | 886 | 1,577 / 2,377 / 2,574 | 2,664 |
| 1%, 500 Mbit/s | **strands** | 329 / 381 / 418 | 606 | not run | |
| | only the pieces direct | 332 / 385 / 419 | 618 | not run | |
| 10%, 500 Mbit/s | **strands** | 355 / 417 / 440 | 631 | 633 / 765 / 867 | 1,078 |
| | direct | 1,215 / 1,285 / 1,308 | 1,489 | 1,562 / 1,918 / 2,066 | 2,142 |

The full blob's rows are from ac3eeab, and the others from dea660c or just before it.

**We expected direct seeding to win at 10 Gbit/s with a full blob,** because [PANDAS had](seeding.md). That rival was allowed to send on several
cores. Our builder sends from one thread, at 7.8 µs a datagram, which makes any link above 1.5 Gbit/s the same. So the choice counts datagrams as
well as bits. With more threads the weakest band would need 0.4 s of a 10 Gbit/s link (derived), and the limit would move; we did not build that.

**We first chose separately for pieces and for pages.** With a full blob at 10 Gbit/s the pages then went directly, and took half a second of that one
thread from the strands: the median against liars was 1,523 ms, and 1,143 without. And at 500 Mbit/s a small blob's pieces went directly, and waited for
the manifest. A node needs both, so there is one choice.

**PANDAS's policies** are in ac3eeab, behind `LARKSPUR_PANDAS_COPIES`: the extended grid, once or eight times over. In a healthy network they are
direct seeding, since the first half of the first copy suffices. Against liars one copy delivers 35% of a code that needs 50%, and further copies
repeat cells that have arrived, which a longer code does not. [earlier-figures.md](earlier-figures.md#beside-other-designs) has the table.

## A small blob

A builder that is not held back by its link sends three times what a healthy network needs before the first node is complete, and relays pass all of it on.
That is worst for the manifest, whose 54 pages go to all 10,000 nodes. So the items that a healthy network needs go at once, with three deviations
to spare, and the rest follow from 200 ms on, by when relays that have enough ignore them.

| First pages | Pause, and time to the last | `calm` 1% full: the manifest | kB of pages that a node sends | Liars, 10% full: the manifest |
|---|---|---|---|---|
| 62 | 100, 400 ms | 319 / 386 / 404 | 199 | 631 / 741 / 825 |
| 62 | 220, 320 ms | 358 / 423 / 458 | 124 | 612 / 721 / 803 |
| 74 | 200, 400 ms | 318 / 368 / 391 | 102 | 707 / 834 / 944 |
| **77** | **200, 300 ms** | 326 / 376 / 415 | 144 | 629 / 761 / 866 |

The rows also differ in the pace of the rounds and in how long relays linger, so they show the shape of the trade and no more.

Against liars, members of the committee then had their columns at 0.63 s and their samples at 1.1. A sampler asks as many custodians as the supply calls
for, and a small blob is out before the supply is known. It now asks more as soon as it knows, which took the committee's p99 from 1,330 to 1,078 ms.

**What does not follow the blob's size.** The manifest is 54 KB whatever the blob, and it is what a small blob waits for. So is a parity row 128 KiB, and
completing the rows takes a million packets. Both belong to the grid's side. Letting the side follow the blob would shrink them, but the bands are dealt
eight seconds before the blob's size is known, and the roll call's threshold rests on them. We did not attempt it. A `calm` slot that is 1% full has 7.4 to 8.9 million
packets, as the roll call was tuned, where it had 15 and should have 5. About 2.3 million of them are pages, pieces and rows (derived from the bytes).

## A fast builder and the order of relaying

At 2,200 strands a second the relays of a healthy band are saturated. Mates that had not yet brought a piece were served only when the uplink was idle, which
it never was, and in `calm` at 10 Gbit/s the columns took 525 / 719 / 769. We first blamed the distributors' wasted rounds, and then the pages, and neither change
moved it. Now mates wait only where most are idle, and it is 532 / 616 / 641.
