# The wide grid lost to scattered lanes

**Decision.** Against a third, validators keep scattered lanes of today's 128. The wide grid keeps a quarter to a half
as many copies, and is faster wherever links are the limit. But it more than doubles the builder's coding, makes small blobs
dearer, and turns a third of short reads, and most repairs, into the download of a whole blob. The choice was close.

The trial's last commit is c304e673. There, `tools/wide-trial/run.py` repeats each simulation, and the example
`wide_cost` the real costs.

## The problem

Below 256 validators each kept a whole blob, and above that the network kept 60 to 250 copies. A count must pass
with 45% of the stake out, and 39 points of its yeses may be lies or about to crash. So any 16% must hold the blob,
and nothing beats 6.25 copies (derived). Without that slack the bound is 4.55.

## The options

- **Scattered lanes.** Rows are doubled, as today. Each validator draws enough of the 128 lanes that a builder who
  withholds 65 can serve few validators in full. The count rests on Chernoff's bound.
- **The wide grid.** 64 data lanes are extended to 400 or more, and no lane carries over 0.25% of the stake. The rich
  have several lanes, and the poor share one. The count passes when the yeses outside the 63 heaviest lanes exceed
  39%, which is certain. Among few validators a lane has one custodian, so a third of the samples are rebuilt from rows.

Both ran in one program, with the real code, and were sized to pass at 55%. Distributors sent straight to custodians up
to 1,000 validators, and through relays at 10,000. Neither streamed or held the blob for a verdict. Those who were out kept silent.

The wide grid was given four things:

- **Lanes of two columns,** in a taller grid. A row then needs 128 cells, and not 512. With today's lanes of eight, a
  node served 8.5 MB of samples in place of 2.3. The same shape changed nothing for scattered lanes.
- **40 samples,** and not 75. A builder must withhold 42% of this grid, so they are as strong (derived).
- **An early start on rows,** once 55% of the stake has said that it has its pieces, and only from those who said so.
- **A lean commitment,** which interpolates each row once, and evaluates one coset at a time.

## Times and traffic

Simulated, one slot, none scaled down. Each cell is scattered / **wide**. Times are the p99 of the verdict in ms.
Traffic is an honest node's mean with samples included, and datagrams are those that a member sends. The seed is 1,
but times marked * are the worst of three.

| Validators and links | MiB | Out | Members | All honest | MB down | MB up | Datagrams, thousands |
|---|---|---|---|---|---|---|---|
| 100 equals, 1 Gbit/s | 2 | 34% | 775 / **941** | 1,218 / **1,214** | 1.7 / **2.6** | 2.6 / **3.0** | 2.8 / **4.6** |
| | 2 | 45% | 891 / **988** | 1,364 / **1,728** | 1.5 / **3.0** | 2.6 / **3.5** | 2.8 / **5.5** |
| | 32 | 34% | 826 / **1,037** | 1,245 / **1,299** | 13 / **7.4** | 20 / **9.2** | 15 / **9.1** |
| | 32 | 45% | 859 / **1,110** | 2,005 / **1,699** | 11 / **7.3** | 20 / **10** | 16 / **10** |
| | 128 | 34% | 973 / **1,481** * | 1,403 / **1,708** * | 48 / **22** | 71 / **28** | 54 / **23** |
| | 128 | 45% | 1,585 / **1,987** * | 2,133 / **2,503** * | 44 / **20** | 75 / **29** | 57 / **24** |
| 100 equals, 200 Mbit/s | 128 | 34% | 2,696 / **1,487** | 3,043 / **1,725** | 40 / **20** | 62 / **26** | 48 / **21** |
| 100 equals, 100 Mbit/s | 128 | 34% | never / **2,191** | never / **2,495** | 35 / **19** | 50 / **25** | 38 / **21** |
| 100, Zipf 1.0, 1 Gbit/s | 32 | 34% | 953 / **1,110** | 1,297 / **1,144** | 13 / **11** | 34 / **18** | 45 / **33** |
| | 32 | 45% | 1,719 / **1,491** | 2,777 / **1,491** | 13 / **12** | 41 / **23** | 62 / **46** |
| 500, Zipf 1.0, mixed | 2 | 34% | 696 / **1,190** | 1,477 / **1,422** | 1.2 / **2.9** | 1.7 / **3.2** | 5.4 / **9.4** |
| | 2 | 45% | 1,413 / **1,870** | 1,461 / **2,688** | 1.0 / **2.8** | 1.7 / **3.2** | 5.7 / **9.0** |
| | 128 | 30% | 3,472 / **2,197** | 3,418 / **2,630** | 15 / **8.6** | 22 / **11** | 29 / **20** |
| | 128 | 45% | never / **3,170** | never / **3,238** | 15 / **8.0** | 24 / **12** | 31 / **19** |
| 1,000 equals, 25 Mbit/s up | 32 | 34% | 2,479 / **1,887** | 3,052 / **2,081** | 4.1 / **2.4** | 6.6 / **3.3** | 9.4 / **5.8** |
| | 32 | 45% | 3,456 / **2,129** | 3,458 / **2,469** | 3.9 / **3.0** | 7.2 / **4.2** | 10 / **7.1** |
| 10,000 equals, 25 Mbit/s up | 32 | 34% | 1,597 / **1,581** | 2,080 / **2,128** | 2.9 / **1.5** | 4.3 / **2.3** | 18 / **18** |
| | 32 | 45% | 1,797 / **1,976** | 2,242 / **2,563** | 2.6 / **1.4** | 4.6 / **2.5** | 20 / **18** |

The 500 at 128 MiB depend on the seed. These are the members' p99 on three seeds:

| Out | Scattered | Wide |
|---|---|---|
| 30% | 3,472; never; 3,287 | 2,197; 2,876, and one member missed; 2,794 |
| 34% | 26 of 114 missed; never; 3,243 | 2,258; never; 2,143 |

Where links are ample, the wide grid loses about 0.3 s to the round trip for rows. At 128 MiB its commitment is also
ready at 540 ms, and not 177. The simulator keeps a fifth of that work serial, so a better committer would narrow this.

The builder sent the same in both: 2.5 times a blob of 128 MiB among equals, where the trial capped its strands, and
all 4.5 otherwise.

## Other costs

| | Scattered | Wide | |
|---|---|---|---|
| Copies: 100 equals; 100 Zipf; 500 Zipf | 18.8; 16.8; 35 | 6.3; 7.0; 11.7 | derived |
| Copies: 1,000; 10,000 equals | 62; 312 | 15.6; 156 | derived |
| Committing to 128 MiB, ms/MB | 1.8 to 2.0 | 5.8 to 7.4 | real |
| Coding and hashing its strands, for 45% out, ms/MB | 1.9 to 2.3 | 3.9 to 4.7 | real |
| Its manifest | 144 kB | 167 kB | real |
| Lanes with no honest custodian: 100 equals, 34% out | 0.15% | 34% | derived |
| A short read of 128 MiB: in a live lane; on average | 0.26; 0.5 MB | 1.0; 46 MB | derived |
| Restoring one slot of an empty disk | 25 MB, from mates | 134 MB, to keep 8.4 | derived |

The real figures are one thread's processor time on a busy machine, in two runs, each the least of three. They leave out
cutting seeds and sending. The builder's target is 12 ms/MB in all, and the wide grid takes 10 to 12 before those. With
lanes of eight it took 8.7, and its manifest was 283 kB.

Only a whole column can be checked against the fingerprints. So a read in a lane with no holder needs every row, which is the blob.

## What failed

- **A rich validator's downlink fails both designs.** It needs all of its lanes, and the pieces come in one burst. At
  128 MiB nobody was on time among 100 with Zipf stakes, nor among the 500 with the poorest third silent. The richest of
  the 100 keeps 64 scattered lanes, or 78 wide ones. The trial had no pacing and no repair of pieces. A lower cap on
  lanes was tried in neither, so the rows for 500 are not the best that either can do.
- **More data lanes did not help 10,000.** With 128 of 828 the network keeps 78 copies. But members took 2,709 ms, and
  891 of 5,281 other nodes missed, with 45% out. 512 data lanes, for 20 copies, were not run: a strand would have more
  seeds than a byte can number.
- **Rebuilding a row asked the same dead lanes in every round.** 15 of 33 members never had their samples, until
  lanes that had been asked in vain went last.
- **Scattered lanes first failed with 45% out.** Twelve lanes among 100 gave a total of 55.03%. A finer search for
  Chernoff's tilt gave 54.99%.

In a wide grid of 8 MiB, a reader got the blob back and every check passed. Withholding builders, streams, short reads and
the archive's repair were not ported, so the wide count met no attack in the simulator.

## Wrong guesses

- We expected samples to cost the wide grid over 12 MB a node. With narrow lanes and 40 samples they cost 2 to 3.
- After the runs at 1 Gbit/s we took it to be always slower. On slow links it is 0.6 to 1.3 s faster, or passes alone.

## Why scattered lanes

They are faster for small blobs and on ample links, and meet 1.5 s among 100 with a third out with room to spare. They keep reads and
repair cheap, and leave the builder's target within reach. They need no second grid beside the square, which chains that
allow for 60% keep in any case.

The wide grid wins for a chain of up to about 1,000 validators whose links or disks are the limit, and whose readers
fetch whole blobs. There it moves about half the bytes, and stores a third.
