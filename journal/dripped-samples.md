# A good sample steers nothing

**Decision.** The first round of requests grows with the supply whatever has arrived. A sample does not show that the data is out. And a
round waits for the answers to pause for at most twice its usual time. This amends [asking under congestion](asking-under-congestion.md).

All figures are *simulated*, with the measured world: one slot, on the scenario's own seed.

## The problem

The sampler took a verified sample as proof that honest custodians had their columns. But 60% of the strands rebuild the blob about a
second into the slot, so colluders can have every cell a second before any honest custodian, and serve one whenever it suits them.
`attack-drip` serves one every 50 ms. The committee's p99 was 3,203 ms at full scale, and 91% of all honest nodes were on time.

Reading the sampler for every use of "a sample has come" found three, and not the one that the attack was first blamed on.

| A sample | So colluders could |
|---|---|
| stopped the first round from growing | leave a member with three requests for each sample, where it needs fifteen |
| put off the next round by 60 ms | keep that round from ever starting, for as long as they had samples to spend |
| showed that the data was out | start the rounds a second early, and make each node send more requests |

## Options

Each row includes the first change. These are scaled down to `--grid 128`, with the first roll call. "Early" is `attack-drip` with drips
to all nodes from 1 s, and "early and slow" has a gap of 210 ms too. The committee's p99 was 2,316 to 2,335 ms in every run of those two.

| Design | Early: all honest p99 | Early and slow: a node's datagrams by 4 s | `crowded-liar`: committee p99, all on time |
|---|---|---|---|
| As it was | 3,863 ms | 7,207 | 3,276 ms, 47% |
| The first round always grows | 3,032 | 7,402 | 3,273, 48% |
| The wait for a pause is bounded | 3,031 | 7,545 | 3,266, 50% |
| **That, and a sample does not show that the data is out** (d77ef2a) | **3,035** | **6,110** | **3,099, 67%** |
| The same with no wait for a pause at all (b5b6aa1) | 3,030 | 6,467 | 3,056, 64% |

The last two looked alike, so we took the one with a number fewer. At full scale they are not alike.

| Full scale, first roll call | `crowded-liar`: committee p99, all on time, packets | `attack-drip` |
|---|---|---|
| As it was | not run | 3,203 ms, 90.8% |
| No wait for a pause | 3,005 ms, 99.6%, 31.2 million | 2,548 ms, 100% |
| **A bounded wait** | **2,897 ms, 100%, 27.8 million** | not run |

With the bounded wait and the roll call that has one window (d77ef2a), at full scale:

| | Committee p50 | p99 | All honest nodes: p99, on time |
|---|---|---|---|
| `attack-drip` | 2,674 ms | 2,757 ms | 3,395 ms, 100% |
| `attack-drip-thin-view` | 2,766 | 2,816 | 3,555, 100% |

## Wrong guesses

- **`--grid 128` hides the attack on the committee entirely.** Every member passes at 2.3 s there, with or without the fix. Only the
  stories in `samples.rs` and a run at full scale guard it.
- We expected to lose something when a node no longer learnt from its samples that the data was out. It gained on crowded hosts.
  We think that one fast band had been enough to start a node's further rounds too soon, but did not confirm that.
- The first story passed without the fix, because early rounds made up for the requests that the first round lacked. It now demands
  the very same requests with and without a drip.

## What is left

A drip still puts off rebuilding a sample from its row by 300 ms. That matters only for a sample in a dead band, and each such delay
costs the colluders one of the last twelve samples. We have not attacked it.
