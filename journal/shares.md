# Each validator keeps only its share

**Decision.** In version 2, where at most 35% may collude, each validator keeps the fewest scattered lanes with which a count
passes while 45% of the stake is out. A chain may cap the lanes, and a count then goes by the deal of the richest.
[The specification](../spec/shares.md) has the rule and the proof. [The wide grid](wide-grid.md) was the rival.

## The problem

Below 256 validators each kept a whole blob, and above that the network kept 60 to 250 copies. At 128 MiB nobody was on time among 100
validators on 1 Gbit/s (simulated). For 10,000 with Zipf stakes the count needed 62.9% of the stake, and the honest have 61% (derived).
The duties were chosen so that each band had 19 honest custodians. Nothing tied them to what the count needs.

## The rule

A builder who releases 63 of the 128 lanes serves a validator with `k` lanes by a chance `q(k)`, a little under `2^−k`. In Chernoff's bound that validator
adds `ln(1 + q(k)(e^(λs) − 1))`. One more lane about halves that term, so the cheapest duties give everybody the same term. That leaves one number to search for, the level.

Copies of the blob, derived, against 34%. The middle column is the first design: lanes in proportion to the stake, between a least and a most, with two numbers to search for.

| Validators | Version 1 | In proportion | The same term | Lanes each |
|---|---|---|---|---|
| 16 equals | 16 | 11.5 | 11.25 | 45 |
| 100 equals | 100 | 18.8 | 18.8 | 12 |
| 500 equals | 250 | 39 | 39 | 5 |
| 1,000 equals | 250 | 62 | 62 | 4 |
| 5,000 equals | 156 | | 234 | 3 |
| 10,000 equals | 156 | 312 | 156 | 1 |
| 500, Zipf 1.0 | 63 | 35 | 33 | 1 to 64 |
| 1,000, Zipf 1.0 | 86 | 51 | 47 | 1 to 64 |
| 10,000, Zipf 1.0 | 639 | 257 | 238 | 1 to 64 |

From about 4,100 to 7,000 equals the slack costs a lane more than version 1 gave. Cheap keys keep one lane each, and not four.

**The same on every machine.** Fixed-point logarithms would have needed big integers in the TypeScript client. IEEE 754 fixes the last bit of a sum, a product, a quotient and a square root, so the rule builds its
`exp` and `ln` from 20 squarings and 20 roots. The two implementations agree on all vectors. Stakes are put in classes, so 30,000 validators take 12 ms (real). The count does not use this forecast. It
works out its own limits, so a mistake in the rule can cost liveness and never safety.

**100 equals pass by a hair.** Twelve lanes give 0.54990. The count's search for a tilt had seven steps and gave 0.5503, so it now has eleven. A first margin of 0.001 in the forecast gave 13 lanes and 20.3 copies.

### Where the slack is given up

- **8,192 or more equals keep one lane.** 10,000 pass from about 56%. A second lane would double the work of validators at home, for one point of slack. A chain that wants it names `lanes_max = 2`.
  Centring the lead elsewhere than at the colluders' share would gain 0.0006 of the 0.008 that is missing (derived).
- **Up to 11 equals keep the whole blob.** Ten would have kept 59 scattered lanes in place of 64, and needed a count for it.
- **Under a cap that binds,** the others make up for it only until the honest pass.

### What the swarm found

- **A count can pass on too few lanes for sampling.** A validator with 70% of the stake kept 64 lanes, and the others almost none, so half of the samples had no custodian and nobody was on time. Each validator now also covers
  `1 − e^(−4.5 s)` of the lanes. I had assumed that nobody would need more than half.
- **Such a validator could not rebuild a row,** because it asked only its peers. It now uses its own columns too.
- **A committee of 100 cannot be counted against a third.** In one slot of three, 71 of 154 honest nodes missed (`bft-1000`, scaled down). Other nodes now count custodians below 300 members, as with stakes.

## The count under a cap

Take 500 validators with Zipf stakes, of whom the richest have 14.7% and 7.4%. At 128 MiB, 64 lanes take 2.8 s on 500 Mbit/s. With a cap of 44, Chernoff's bound needs 66%, because it lets the builder serve several of the richest at once.

| Option | The share that passes (derived) | |
|---|---|---|
| The total alone | 0.66 | The honest have 0.616. |
| Subsets of the richest, on one deal that is chosen for the set, cap 40 | 0.612 | Each party would need the whole deal to know one validator's lanes. |
| Subsets of the richest, on each slot's own deal, cap 44 | at most 0.608 in 20 slots | Chosen. The draw of lanes is unchanged. |

Two validators with 40 random lanes fit within 63 in one slot of 20, and that slot needs 66%. With 44 they do so in about one of 10,000. So the forecast allows for the pair up to a cap of 43.
Against 33.4%, a cap of 44 costs 41 copies, for 33 without a cap, and one of 40 costs 104. At 36 the honest no longer pass, and `doctor` says so. The lab's chain names what `doctor` advises, which is 47 on such links. A subset counts only once all of it has said "yes", so a rich validator that is slow or silent also lowers the limit.

**The proof** fixes the lanes of the richest. The other validators' lanes are independent of those, so Chernoff's bound holds for them and the colluders, for each choice of 63 lanes. A builder that serves a subset with `m` lanes has only
`C(128 − m, 63 − m)` choices left, and the budget is shared among those and among the subsets that fit. If the blob is lost, the honest among the richest who said "yes" and stay up are one such subset, and everybody else who said it is within the bound or crashes.
The bad event concerns the assignment alone, so no network, order or choice of victims changes its chance of 1.25e-10. With the total, the lead and the count of members, a slot errs with at most 6.25e-10.

**Checked by** histories on 4 to 16 lanes, where the builder tries every choice, and three planted bugs are found. On 128 lanes the lab's builder searches by swaps.

## What the links must carry

The doctor asked of each validator the uplink that relaying takes. It refused `mixed-500`, which the simulator passes, and accepted a builder with 0.2 Mbit/s on a small grid, which it does not.

- A downlink must carry the validator's own lanes, its samples, its rows, the manifest and the polls.
- Where pieces go straight, only the uplinks together matter. A node cannot know the others' links. So `doctor` passes an uplink with its stake's part of the whole, which is enough whoever is out. It refuses one that cannot send a single strand in time,
  and in between it says that the node relies on others.

`larkspur swarm --shares` draws 4 to 2,000 validators, and scales the links down to the least that are accepted. Its grids have a side of 16 to 128, so it tests the fixed costs better than the rates at full size.

| State (simulated, seeds 0 to 99) | Runs that were late | Runs in which somebody was fooled |
|---|---|---|
| The first figures, and half of the lanes at most | 19, before the last 5 runs were lost to a bug in the lab | 0 |
| With the coverage, and the builder's fixed costs | 2 | 0 |
| With a node's own columns in its rows, and no credit for a late deadline in the small traffic | 0 | 0 |

Those are the seeds that the figures were corrected on. No fresh ones have been run.

## At full size

Simulated, one slot and one seed each, with [straight sending](../spec/straight.md) where it applies. Times are the committee's p99.

| Scenario | ms | |
|---|---|---|
| `hundred`: 100 equals, 128 MiB | 1,236 | Nobody was on time before. A node downloads 38% of the blob in the whole slot, under attack. Its lanes are 22% (derived). |
| `mixed-500`, with a cap | 2,941 | Nobody was on time before. |
| `staked-richest` | 1,484 | It was 1,810 in [an early run](stake.md). |
| `bft-1000` | 2,414 | **Slower** than the 2,141 of [version 1](chains-at-full-scale.md). The lanes are the same four, but the pieces go straight, on uplinks of 25 Mbit/s. |
