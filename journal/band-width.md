# Column bands are four wide

**Decision.** A column band is four columns, and a strand is half a row's worth of data. That is 0.35 s
faster than bands of two, and it is why a node uploads more than the target of 4 MB in a hostile slot.

## The problem

A sampler needs 57 of the 128 bands, so the committee waits for the *weakest* band. A piece reaches a
band when a spinner's round hits an honest custodian, which takes (n + 1) / (h + 1) rounds on average
for h honest among n. In the worst of 256 narrow bands that is 7 or 8 rounds; in the worst of 128 wide
ones, under 5 (derived). Wider bands also halve the length of a round. But each custodian must receive
twice as much, and so each honest one must relay twice as much.

## Options

Simulated, full scale, `hostile-turncoat`, one slot, one seed, at commit 0806dc8 or just before it. Both
numbers are constants in `tuning`.

| Columns in a band | Strands in a row | Piece | Columns rebuilt, median | Weakest band | Committee p99 | Mean upload | of which relaying |
|---|---|---|---|---|---|---|---|
| **4** | **2** | 1,024 B | 2,202 ms | 2,393 ms (13 honest) | **2,590 ms** | 5.4 MB | 2.6 MB |
| 2 | 2 | 512 B | 2,160 ms | never (6 honest) | 60% on time | 4.4 MB | 1.5 MB |
| 2 | 1 | 1,024 B | 2,332 ms | 2,829 ms (6 honest) | 2,942 ms | 4.1 MB | 1.1 MB |

The second row failed because its weakest band never got the manifest ([seeding.md](seeding.md)). That
bug is fixed and the row was not run again, so it says only that narrow bands have less to spare.

Bands of eight would need relays to send 5 MB in 1.7 s, which is 95% of their uplinks (derived).

## Why

The time is what the chain needs, and even the narrow bands missed the 4 MB. With bands of four the
target is out of reach: relaying without a single duplicate is 1.9 MB, and completing rows is 1.0 MB,
because each honest node serves 2.7 nodes. Samples, the roll call, spinning and the manifest are 0.4 to
0.7 MB each.

We looked at not relaying to mates that never deliver. Liars would then truthfully say "no" in the roll
call, and an attack that costs bytes would become one that stalls the chain. They are now
served last, and the upload is down to about 4.4 MB ([relaying.md](relaying.md)).
