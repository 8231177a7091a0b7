# Reads: small trials, and no unit asked twice

**Problem.** A reader has no credential, knows nothing of who is honest, and 65% of the nodes are
useless. 128 KiB must take at most 1 s at p99, with round trips of up to 350 ms. A whole blob must take
at most 1.5 times its 2.68 s at 100 Mbit/s, of which proofs and headers already take 1.29 (*derived*).

## The engine

Readers, row completion, repair and the download after a denial share one engine. A line has twice as
many pairs of cells as it takes, so each pair is asked of one peer only, and one that does not come is
replaced by another. A peer is first asked for two pairs, and is counted on only once it has
delivered. The round trip for the cookie, which a guest needs anyway, ranks the peers by distance.

*Simulated*, full scale, 60% liars and 5% down, reading while the next slot runs
(`scenarios/custody/reads.toml`):

| | Reads | p50 | p99 | Worst |
|---|---|---|---|---|
| 128 KiB, first version (`b4777f7`) | 609 | 156 ms | 802 ms | 1,374 ms |
| Whole blob, first version | 13 | 3.75 s (1.40 times) | | 4.06 s (1.51 times) |
| 128 KiB, with the three fixes below (`c67ff48`) | 548 | 158 ms | 792 ms | 1,035 ms |
| Whole blob, the same | 33 | 3.70 s (1.38 times) | | 4.12 s (1.54 times) |
| 128 KiB, a later protocol and the same reader (`beb67f4`) | 548 | 157 ms | 790 ms | 1,031 ms |
| Whole blob, the same | 33 | 3.70 s (1.38 times) | | 3.94 s (1.47 times) |
| **128 KiB, with long reads bare** (`894d795`) | 548 | 153 ms | 711 ms | 1,126 ms |
| **Whole blob, the same** | 33 | 3.03 s (1.13 times) | | 3.35 s (1.25 times) |

The first run had half the share of whole blobs. All have the scenario's own seed. `./bench reading`
repeats them.

## Long reads go without proofs

With proofs, a whole blob had only 0.57 s for all its round trips, and met its target or missed it by
luck. The plan was to fetch cells while the manifest is coming. **A trace showed that to be the wrong
end:** 32 of 33 readers had the manifest within 140 ms, and most within 70. The slow ones lost up to
250 ms on their last lapsed requests, or got a tenth more cells than they needed from custodians that
the live slot had made late.

The paths cost 0.67 s, and a reader checks each column against its root anyway. So a read of eight
columns or more asks for none. One bad pair spoils a column without showing who sent it, which is why
this was turned down at first. But the reader need not know: it drops its unfinished columns, and asks
with proofs from then on. Against 60% `corrupt` nodes that happens in every read, and a whole blob
takes 4.04 s at the median and 4.46 at worst (1.66 times; *simulated*, full scale, `163e332`). The old
reader was not run against them, but was probably the quicker there. Short reads keep their proofs,
since they are bound by round trips: 698 ms at p99 in that run.

## What reads cost the committee

`rough`'s reads leave the committee's p99 where it is: 1,938 ms with them and 1,943 ms without
(*simulated, scaled down* to grid 64, six slots).

## What went wrong

- **The nearest twelve were tried, then the next twelve.** Under a flood, honest uplinks are busy and
  the flooders' are idle, so the first cookies are all theirs. Two reads in 375 ended with "no node
  has a blob" (*simulated, scaled down*). Now each failed trial makes way for two, and none did. Such
  reads still wait for the live slot: p99 was 3.3 s.
- **A peer had one standing for its whole band.** Where it held only one of the four columns, the other
  three used up every trial. Of the columns that one fooled member had handed on, a reader found two
  data columns. With a standing for each goal it found six in a like run.
- **The downlink was booked for answers that never came**, and so stood partly idle. Such bookings
  are now handed back.

## The download after a denial

*This has been replaced by [holding the whole blob](holding.md).*

*Simulated*, `deny-most` with `--on-denial download`, slot 0. The target is 99% on time.

| | Scale | On time | p99 |
|---|---|---|---|
| Served last, like any fetch | grid 64 | 0% | |
| Served before nodes outside the committee | grid 64 | 100% | 3,613 ms |
| The same | full | 90.5% | |
| A hopeless roll call is closed, which frees the downlink of its beats | grid 64 | 100% | 3,354 ms |
| The same | full | 100% | 3,644 ms |
| **32 custodians are tried at first, not 12** | grid 64 | 100% | 3,068 ms |

Handing 16 columns on to four custodians each costs a member about 12 MB after the deadline
(*derived*). The download has no priority over a flood by other committee members.

## A fast link

A custodian could owe a reader 96 datagrams, which is 100 kB in a round trip. The few custodians of a small network could not fill 1 Gbit/s so. A window now goes on growing
while the custodian's answers come within 20 ms of its round trip, up to 7 ms of the reader's downlink and 768 datagrams. Up to 100 Mbit/s nothing changes.

| Simulated: 32 MiB at 1 Gbit/s; the median and the worst of four to six reads, ms | 5 nodes, worldwide | 5 in Europe | 100 of 100 Mbit/s, worldwide |
|---|---|---|---|
| Before | 3,568, 6,076 | 2,924, 3,570 | 1,501, 1,818 |
| **Up to 768** | 830, 1,433 | 700, 928 | 943, 1,287 |
| Up to 2,048 | 863, 1,499 | 659, 955 | 943, 1,287 |
| The same, starting at 192 in place of 48 | 726, 1,182 | 656, 854 | 977, 1,268 |

The last would let each colluder that passes its trial waste four times as much, and was not kept.

*Real:* `larkspur get --slot --mbit 1000` from five devnet nodes on loopback took 0.37 to 0.41 s, where it took 0.45 to 0.49 (six reads each, in three runs in turns). Each run's first read
took 0.42 to 0.72 s, where it took 0.88 to 1.21. That includes [cheaper columns](short-columns.md#no-parity-until-it-is-asked-for). The floor is 0.27 s, and the reader's one thread takes 0.24 to 0.33 s of CPU.
