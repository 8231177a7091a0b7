# Completing rows, repairing, and serving under a flood

**Problem.** Seeding delivers only columns. In the 8 s after the deadline every custodian needs its
row: one cell from each of any 256 columns. 65% of the peers are useless, and 60% may be
flooding the rest with requests. Bytes count, since the live slot has spent most of the budget.

## Asking

A node asks one custodian in just as many column bands as should be enough, going by the share of its
earlier requests that were answered. It starts by assuming that all will be. No pair is asked of two
peers at once. Repair after a restart, a wipe or damage is the same errand on an older slot.

Asking three custodians of each band at once would save the later rounds, but there are seconds to
spare, and no bytes.

## One row, and no proofs

Liars take as honest nodes do and serve nothing, so an honest node sends 2.7 times what it fetches.
With two rows to a band that was 0.99 MB of a slot's budget of 4. A cell's path is in its *column's*
tree, so the cells of a row share nothing, and a path adds 288 B to each 512.

| Full scale, 60% liars and 5% down | Answers to a node | An honest node sends | Rows on disk: p50, p99, worst |
|---|---|---|---|
| Two rows, a path for each pair (*simulated*, `5449b99`) | 256 | 0.99 MB | 7.0, 8.3, 9.0 s |
| Two rows, no paths (*derived*) | 256 | over 0.75 MB | |
| One row, a path for each cell (*derived*) | 192 or more | over 0.58 MB | |
| **One row, no paths** (*simulated*, `beb67f4`) | 128 | **0.42 MB** | 6.1, 6.9, 7.3 s |

Part of the gain in time is that nodes now start within 0.7 s of each other, and not 1.5.

The row's own root is in the manifest, so the row is checked whole, and nothing unchecked is stored or
served. The price is that one wrong cell *spoils* it, and does not show whose it was. The node then
asks again in the old way, and keeps to that for two minutes, so that steady spoilers do not make it
pay twice in every slot. Only a peer that was asked can spoil. `corrupt` nodes always do:

| *Simulated*, full scale, 60% corrupt and 5% down (`163e332`) | An honest node sends | Rows on disk: p50, p99, worst |
|---|---|---|
| The first slot, in which every row is spoilt | 1.14 MB | 7.0, 8.2, 8.9 s |
| The next | 0.99 MB | 6.6, 7.7, 8.3 s |

So **the saving holds against those who serve nothing, and not against those who serve lies:** a node
asks about 190 peers, and 1% of spoilers would undo most of it (*derived*). The worst mixture for time
should be many liars and a few spoilers. With 57% and 3%, beside a flood or not, the last row was on
disk at 7.5 s (*simulated, scaled down* to grid 128).

A row now has 20 custodians, 7 of them honest on a bad day, and one row in a thousand has none
(*derived*). That costs nothing: columns define the blob, and any half of the rows rebuilds a column.

Reciprocity would save more, with proofs too: send one pair, and the rest once the asker has done the
same. It was not built, because it needs both sides to be at work at the same moment, and it shuts out
a node that is repairing.

## Serving

| Rule (*derived*, 6,000 flooders) | Why it fails, or what it costs |
|---|---|
| A budget for each party, and turns | Each flooder asks a node about once a second, so none is over budget, and honest askers get 1% of the turns. |
| First serve the cells that the assignment says the asker needs | Flooders need them too: 32 MB from each honest node, against 25 MB of uplink in 8 s. |
| **The same, from six patrons in each band** | 2.5 MB. |

The slot's randomness picks an asker's patrons, and it asks them first. Everything else that
validators ask for shares 3% of the uplink, and readers have a queue of their own. A guest at a
validator's address counts as a validator. *Simulated, scaled down* (`hostile-flood`, grid 64, with
flooders claiming their dues): rows are on disk by 7.5 s at p99, the audit passes, and an honest node
sends 1.7 MB of custody. At full scale, with one row (`3946ee4`, *simulated*), that is 7.1 s and 3.3 MB,
and the audit passes. A patron owes the cells twice, bare and with proofs, and flooders claim the dearer.

**Limits.** Guests cost nothing to make. A flood from many addresses that are not validators' slows
every reader, though not custody nor the live slot. Under a flood of validators, the repair of slots
older than the current one competes for the 3%.

## A wrong guess

Attempts at a slot without a header come after 2, 14, 98 and 686 s, so that an absent builder costs
little. A node that was cut off for 14 minutes then never asked again. Now the first header after a
gap makes it try the whole gap afresh.
