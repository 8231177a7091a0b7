# An independent check of shares, tall grids and paged tables

The judgements here are model-labelled. The check read the code and ran a model of its own, in Python. Of the product it ran only the TypeScript client's duties, once. It describes 38b4f61c.

**The count is sound under its assumptions, and so are the fingerprints and the samples.** Two things can still give a wrong answer: [settings that differ](#settings-that-differ), and [a paged table in version 1](#paged-tables).

## The bound

A lost blob has at most 63 lanes on honest disks that stay up, so they lie in one of `C(128, 63) = e^86.0` sets `H`. A "yes" then comes from a colluder, from a validator that crashes, or from one whose lanes all lie in `H`.
Crashes add at most 0.05 whenever they are chosen, and the rest depends only on the deal. So the network, the order of polls and the number of listeners play no part.

| Test | For one `H` | Its chance over all `H` |
|---|---|---|
| The total | Validators draw independently, so the moment of the stake that colludes or lies in `H` is a product. Markov's inequality bounds it at any tilt that is fixed before the deal. | 1.25e-10 |
| The lead | Outside `H`, a validator adds `(colludes − c) × s / k` for each of its lanes. The mean is at most 0, and Hoeffding's bound holds without replacement. The 65 lowest leads are no more than these 65. | 1.25e-10 |
| The deal | Given the lanes of the richest, the rest are still independent. The honest richest that said "yes" and stay up form a subset that fits, and leave `C(128 − m, 63 − m)` sets. | 1.25e-10 |

With 2.5e-10 for a count of members, a slot errs with at most 6.25e-10. A count of members shows only that an honest member had a ground. If that was `held`, the blob rests on the guarantees' assumption that one holder survives, and crashes that are chosen after the draw could hit just those holders.

| What the proof needs | In the code |
|---|---|
| The worst colluders | A fractional knapsack, which no choice of whole validators beats. Split or merged keys only make another set, whose limits are worked out anew. |
| Independent, uniform lanes | No key is in a set twice, and a byte modulo a power of two has no bias. |
| A "yes" stands for all lanes | `custody_saved` demands exactly the kept lines, under that header, synced. Lanes that are rebuilt one by one are saved together. |
| Rounding | 1e-9 is added, far above the error of the sums. The tilts depend only on the set and on the lanes of the richest. |
| Capped and very rich validators | From 64 lanes on, `q` is 0 and the term is clamped to 0. Below that their whole stake is in the moment, or in a subset. A cap that is too low only fails counts. |
| Lanes with no custodian | The total does not look at lanes, and such a lane's lead is 0. |
| Tiny sets | Nothing is asymptotic. With one band there is no count. |
| The same duties everywhere | Only operations that IEEE 754 fixes, stable sorts, and no path to a NaN. The count's own `exp` and `ln` may differ between machines, which needs no agreement. |

The model's duties, written from the specification, give the same number of places as all 19 vectors that share a blob out.
For 16 equals they give 45 lanes and a limit of 0.54989, where [the specification's table](../spec/shares.md#the-lanes-of-a-validator) has 46 and 0.545. The TypeScript client gives 45 too, and no vector has that set.

## The search

Against 34%, on 128 lanes (simulated). The colluders were fixed before each deal: the richest, the poorest, all but the richest, or a random choice. The builder took subsets of the richest that fit, and annealed its other lanes by 20,000 swaps.
At 12 and 16 it tried every subset. The crashes were then chosen greedily, and granted in full for the lead.

| Validators | Lanes | Deals | Most yeses | The total's limit | Greatest lead | Its limit |
|---|---|---|---|---|---|---|
| 12 equals | 54 | 392,412 | 0.417 | 0.546 | 0.131 | 0.187 |
| 16 equals | 45 | 356,929 | 0.438 | 0.550 | 0.118 | 0.180 |
| 100 equals | 12 | 9,887 | 0.480 | 0.550 | 0.125 | 0.151 |
| 500, Zipf, capped at 45 | 2 to 45 | 1,779 | 0.580 | 0.656, and 0.608 by that deal | 0.131 | 0.184 |
| 2,000 equals | 4 | 1,360 | 0.490 | 0.502 | 0.079 | 0.089 |
| 2,000, Zipf | 1 to 64 | 899 | 0.531 | 0.548 | 0.103 | 0.148 |

No count passed. The closest was 0.012 of the stake short of the total, and 0.010 short of the lead, so the limits have little to spare at 2,000. A search shows no chance of 1e-9, which rests on the proof.

## Settings that differ

A listener works out everybody's lanes from its own `colluders_max` and its own copy of the set. A "yes" does not name them, and nothing detects a mismatch. In version 1 without stakes, a node could safely assume more colluders than its peers. Now it cannot.

| The listener | Its peers | Its limit | The builder's yeses with 34%, in five deals |
|---|---|---|---|
| 0.34, among 100 equals | 0.1 | 0.550 | **0.59 to 0.62: a wrong "available" in each** |
| the same | 0.25 | 0.550 | 0.48 to 0.50 |
| no cap, among 500 with Zipf stakes | a cap of 45 | 0.549 | 0.537 to 0.544 |

The manual says that all processes have the same `[network]`. If a "yes" were bound to the terms of the duties, a mismatch would only fail counts.

## Tall grids

- **Fingerprints.** Columns that belong to no one blob leave a matrix `D` that is not zero, and one part passes if `down · D · across` is zero. That has a chance below `2 / 65,536` at any height. The code draws `down` for all `data_rows`, after a root that binds the length.
  The sets of columns do not grow with the height, so 2^-137 and 2^-136 stand.
- **Trees.** The length fixes the height and every path's length, and an index is checked against the real cells. So no padding or segment's root can pass as a cell.
- **Samples.** They are drawn after the header, over its whole height. Cells that cannot rebuild the grid lack `data_rows + 1` in each of `half + 1` columns, which is over a quarter, as in a square.

## Paged tables

One digest has one page, by the number of fences that are no greater, whether or not those are sorted. A whole table and a single page then apply the same budget and bounds, and take the same first entry.
Rust, TypeScript and the Python checker agree on this, and signers list only what that rule gives and the bytes bear out. Plain tables mean what they did. So programs of this version cannot be shown different payloads.

**Beside 4bc85499 they can.** The table is read without regard to the slot's version, and only builders are told not to page one in version 1. If a dishonest builder does, an old gateway answers 404 where a new one serves the payload, and old and new signers sign different roots.
Version 1 is meant to be safe while a chain upgrades. It would be if a paged table listed nothing there.
