# Stake, and scattered bands

**Decision.** A set may give its validators stakes. Each lane is then a band, and a validator keeps several, drawn independently, and more the richer it is. Work
goes by weight, seats are drawn with replacement, and a count adds up stake. A set without stakes is handled as before. [The specification](../spec/stake.md) has the rules.

## The problem

Every key counted the same. With 2,000 validators whose nth richest has 1/n^0.7, the poorest third of the stake is 70% of the nodes, and the richest third is 4% of them.
Home links also needed over 4,000 validators, since a smaller set has wider bands.

## Custody

A count must show that some honest validator keeps one of any 65 of the 128 lanes. In these *derived* figures 34% may collude, 5% may crash, and 62% say "yes".

| Option | Why not, or why |
|---|---|
| One band each, and yeses weighed by stake | That set is as uneven as 300 equals, far too few for a bound of 1e-9. |
| One node for each unit of stake | A rich operator needs as many processes and interfaces. |
| A wider run of adjacent columns for the rich | The builder withholds one half of the grid, and a run is then in it or not. It proves no more than one band does. |
| For 1,000 equals, 32 bands of 31 custodians | It fits home links, but the count needs about 235 lasting yeses in the poorer half, and gets about 225. |
| **Scattered lanes** | A validator with four avoids 65 given lanes once in 18 times, and not once in two. The count of 1,000 passes at 54% of the stake, for the same bytes. |

The poorest keep four lanes only while the set is too small or too uneven for the other test, which goes by each band's lead. From 8,192 equals on they keep one.

We tried a builder that sees the assignment, and withholds one by one the band that costs it least (`duties.rs` in `wire`). With the colluders and the crashes it has 49.9% of
1,000 equals, against a limit of 54.0%. In the uneven set it has 46.9% and 46.4%, against 52.4%.

Both bounds are over the assignment alone, so a builder that sees the polls gains nothing. The price is that a member polls most of the stake, and cannot stop at a sample.

An independent check derived both bounds again, and found one gap. A client that added stakes, and went on drawing its committee by heads, gave cheap keys the seats that other nodes count.
A node now refuses such a slot.

**Why a set without stakes keeps its bands.** Nodes of two versions would disagree on who keeps what, and an upgrade would lose an hour of custody. Naming stakes is the
chain's own step, at a slot that all agree on.

## Results

*Simulated* at full scale, one slot each, against `ruthless` with 5% crashed. Times are p99, in ms.

| Scenario | Committee | All honest nodes | Remark |
|---|---|---|---|
| `staked-richest`, seed 70, cut at 4.1 s | 1,810 | 2,637 | before the two changes below |
| `staked-poorest`, seed 5102, up to 128 bands each | **88% of the seats** | 3,575 | |
| The same with at most 32, cut at 4.1 s | 3,131 | 2,629 | all on time; the median member took 1,726 |
| `bft-1000`, seed 5103 | 2,108 | **95%** | before the second change below |
| 4,000 equals against 60%, seed 5101, cut at 3.7 s | **none** | none | members had their samples by 2,078 |

- **Bands in proportion to stake overran the richest.** The three with 62 to 128 lanes missed, on links of 1 Gbit/s, and one took in 363 MB. The scaled-down run had shown nothing. A validator now keeps
  32 at most, unless the others cannot fill the bands. That raises the count's limit from 49.9% to 52.4%. Sockets still overflow, a quarter as often, and the slowest members wait a second for their count.
- **Colluding members' streams starved the samples** of `bft-1000`. Once a node has counted, and the honest alone make a count, it now serves samples first. That should bring the last samples to about 3.3 s (derived), and has run only scaled down.
- **4,000 at home cannot carry the streams against 60% that keep quiet.** 143 honest members need 5.4 GB from 1,400 uplinks, and colluding members are owed half as much again. With relaying that
  is about 12 MB for each, and 25 Mbit/s give 9 MB in the time (derived). Liars, who say "yes", need no streams: `mid-4000` is that case, and has passed only scaled down.

*Scaled down* to grid 64, every check also passed with about 470 of 500 nodes colluding on a third of the stake (`zipf:1.1`), with the poorest 60% of the stake colluding, and with wiped disks.

## More validators

*Scaled down* to grid 64 with a committee of 100, one slot cut at 4.1 s, without stakes:

| Validators at full size | Committee p99, ms | A node's kB, down and up | Of which relaying | Pieces that another node sends |
|---|---|---|---|---|
| 10,000 (`bft`) | 1,404 | 710, 1,665 | 330 | 294 |
| 30,000 (`bft-30000`) | 1,451 | 744, 1,558 | 407 | 330 |

The sum is 3% lower at 30,000, since streams and distributing are shared among more. Relaying grows, because a piece takes longer to reach all mates, and the next round duplicates it.

**100,000** (*derived*). A band has 781 custodians, so one piece takes 350 ms of a home uplink, which is longer than any gap between rounds. An earlier scaled-down run had 8.8 copies of
each piece there, against 2.0 at 30,000. That is 6.3 MB of pieces each way, or 2.0 s at 25 Mbit/s if everybody relays, and 3.3 s if 62% do. So such a set needs uplinks of about
50 Mbit/s, or a second level of relays, which is not built. A member also answers about 30,000 polls, which is 2 MB each way.

**The cache of pairwise secrets** emptied itself at 131,072 keys, so a pass over a larger set missed every time, and took 7.5 s (real). It now holds 1.5 million, and then forgets one in 256.

## What is left

- Cheap keys get no seats, strands, turns as relays or say in a count. But each is still a custodian that is sent spare copies, and an asker that is owed its samples. Those go last on an uplink,
  with honest non-members' samples, so very many keys can delay nodes outside the committee. A chain should set a least stake.
- A validator says "yes" only once it has all its bands, so the rich wait for their weakest.
- Where a few dozen validators have most of the stake they keep every band, which has run only scaled down.

[Later runs at full scale](chains-at-full-scale.md) found that these streams were broken, and that the scaled-down figures for 30,000 had misled.
