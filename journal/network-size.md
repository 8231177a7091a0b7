# Custody follows the network's size

**Decision.** The number of column bands is the largest power of two that leaves each band 64 validators, from one band up
to one for every four columns. A wide band travels as *lanes* of four columns, each exactly as a narrow band does. A node
keeps one row at every size.

## The problem

There were always 128 bands. With 300 validators some had no custodian at all, so nobody was ever on time, and nothing said
why. The default devnet had to shrink the grid until a blob held 32 KB.

## How many bands

What the protocol rests on is the number of custodians in a band, not the band's width. It sets the honest share of the weakest
band, the deniers that a roll call hears, and the chance that a band is lost. So that number is what stays fixed.

| Least custodians in a band | Why not, or why (*derived*) |
|---|---|
| 78, as at 10,000 | A network of 10,000 that lost 17 validators would double every node's load. |
| 32 | [Bands of 39](band-width.md) were measured: the weakest had 6 honest custodians, and cost 0.35 s. |
| **64** | Today's width holds from 8,192 validators up, and in every scaled-down grid. A band has 64 to 127 custodians. |

It is integer arithmetic on the size of the slot's validator set, so a reader works out the same bands an hour later, whatever
has happened to the set since. With 35% honest, the chance that they hold fewer than half of the bands is below 1e-50 at every
size, which a test checks. With two bands or one, each node alone can rebuild the blob, and needs no roll call.

Two bands would be enough for that, at half the disk. But among five validators one slot in sixteen would then have an empty
band, and a node that lost its disk would often have no mate to repair from. So below 128 there is one band.

## How a wide band travels

| Option | |
|---|---|
| Thinner strands, so that a piece stays one datagram | One band would need 262,144 strands of 1 KiB. The field has 65,536 points, and the kernels want shards of 64 bytes. |
| A piece of many datagrams | At 1% loss a piece of 64 datagrams arrives half the time, so it needs its own parity and reassembly. |
| **Lanes** | Strands, pieces and proofs do not change. A piece names its lane, in one byte, and a node with k lanes does what k nodes did. |

## One band

Our first version treated one band like any other, and it was a poor fit. Each of three changes came from a measurement.

| Change | Why |
|---|---|
| Only the data columns travel and are stored. A node works out the parity columns, and checks them against their roots. | The band is twice the blob: 64 MiB a slot, to receive and to sync. |
| The distributor relays its own strand, to everybody at once. | It is an honest custodian of every piece, so rounds only make duplicates. Among 8 real nodes on 4 cores they fed an overload: with an 8 MiB blob a node took in 34 to 38 MB, and the committee's p99 was 2,856 ms. Afterwards it was 21 to 27 MB and 1,719 ms, though the second run also had no audit going on. |
| A node with half of the columns cuts its own row from them. | With three of five validators colluding and one down, the last had every column and nobody to ask for its row. The audit of `handful` found it. |

## Rows

Rows could widen too, so that each keeps its 20 custodians. That would add a quarter to every node's disk. They are only a
second way to the columns, though, and a band is as well held in a small network as in a large one. So most rows of a small
network have no custodian, and a reader that cannot get a column takes any half of the others.

## The price at 10,000 nodes

*Simulated*, full scale, one slot, committee p99 in ms. Nothing else had changed between the two commits.

| | `hostile-liar`, seeds 901 to 903 | `calm`, seeds 901 and 902 |
|---|---|---|
| Before (4c003f4) | 2,305, 2,311, 2,327 | 1,087, 1,090 |
| With lanes (88e4f47) | 2,283, 2,327, 2,311 | 1,093, 1,086 |

## Small networks

*Simulated*, with the full blob, at 7a9f7b9. Each scenario is run whole: a third of the validators collude, and one slot of the
four has chosen victims. Every check passed, every honest node was on time, and nobody was fooled.

| Scenario | Bands | Committee p99, seeds 961, 964 and 965 | Packets in an honest slot |
|---|---|---|---|
| `few-64` | 1 | 1,346, 1,355, 1,356 ms | 2.6 million |
| `few-300` | 4 | 1,740, 1,694, 1,658 ms | 9.5 million |
| `few-1000` | 8 | 1,740, 1,720, 1,706 ms | 15 to 18 million |

At the other end, one slot of `hostile-liar` with 20,000 nodes passes in 2,449 ms (seed 961). The first attempt at that run
was killed for lack of memory on a machine of 32 GB. It fits there with `MIMALLOC_PURGE_DELAY=0`.

*Real*, `scenarios/real/full-blob.toml`: eight nodes, a gateway and the builder on 8 cores put the full 32 MiB on every disk with a
committee p99 of 3,199, 2,678 and 1,847 ms in the three slots (c8176d2). That host was overloaded, and a node took 2 s of CPU a
slot and 440 MiB. A wide band was then decoded and checked on the packet thread, which stopped it for several hundred milliseconds.
That [broke two promises](independent-attack.md), and the workers now do it.

## Refusing what cannot work

The least uplink is one copy of the band, times the custodians for each honest one, in 2 s. We then ran `hostile-liar` at
and above it (*simulated*, full grid, one slot, seed 941):

| Validators | Uplink, as a multiple of the least | Committee p99 | All honest nodes on time |
|---|---|---|---|
| 10,000 | 1.0, 2.0 | 3,374, 2,548 ms | 4%, 97% |
| 5,000 | 1.0, 1.6, 2.2 | 2,714, 2,404, 2,362 ms | 8%, 55%, 100% |
| 2,500 | 1.0, 1.5, 2.1 | 2,481, 2,344, 2,349 ms | 16%, 93%, 100% |
| 300 | 2.1 | 2,963 ms | 100% |
| 64 | 1.0 | 2,380 ms | 100% |

So the line is about where promise 4 ends. Our first guess for the downlink, one copy of the band in 2 s, was wrong: with it
nobody was on time, and with half as much again the committee took 3,209 ms. It is now two copies.

A node knows the size of the network only once it has joined the chain, so that is when it checks its link, and exits if the
link is too slow. It does not exit over a later set. If it did, a chain that shrank past a threshold would lose all its modest
nodes in one slot, along with the hour that they hold.
