# Completing rows, repairing, and serving under a flood

**Problem.** Seeding delivers only columns. In the 8 s after the deadline every custodian needs its
rows: one pair of cells from each of any 256 columns. 65% of the peers are useless, and 60% may be
flooding the rest with requests. Bytes count, since the live slot has spent most of the budget.

## Asking

A node asks one custodian in just as many column bands as should be enough, going by the share of its
earlier requests that were answered. It starts by assuming that all will be. No pair is asked of two
peers at once. Repair after a restart, a wipe or damage is the same errand on an older slot.

*Simulated*, full scale, 60% liars and 5% down, two slots: rows are on disk 7.0 s after the slot's
start at the median, 8.3 s at p99 and 9.0 s at worst. An honest node sends 0.99 MB for it. The floor
is 0.34 MB if all are honest, and 0.93 MB when liars take as honest nodes do and serve nothing
(*derived*). Asking three custodians of each band at once would save the later rounds, but there
are three seconds to spare, and no bytes.

Only reciprocity could go below that floor: send one pair, and the rest once the asker has done the
same. That would save about half (*derived*). It was not built, because it needs both sides to be
at work at the same moment, and it shuts out a node that is repairing.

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
sends 1.7 MB of custody.

**Limits.** Guests cost nothing to make. A flood from many addresses that are not validators' slows
every reader, though not custody nor the live slot. Under a flood of validators, the repair of slots
older than the current one competes for the 3%.

## A wrong guess

Attempts at a slot without a header come after 2, 14, 98 and 686 s, so that an absent builder costs
little. A node that was cut off for 14 minutes then never asked again. Now the first header after a
gap makes it try the whole gap afresh.
