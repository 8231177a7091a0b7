# The promise check

An independent check ran every node, builder and gateway as its own `larkspurd` process, made them fail under load, and recorded every call and answer.
It held that record against [the 81 promises of 2bef8d9](../tools/promise-check/storm/promises.md), as they were frozen. A known issue counts as a violation.
All figures are **real and scaled down**: a grid of 32 with 272 validators, or of 16 with 20 or 32, on ten cores of one machine. Only L4 is simulated.

**Of 81 promises, 12 were violated, 66 held in what was tried, and 3 were not observed. The requirements B1, B2, B4 and B6 are among the violated.**
None of 9,433 confirmed puts was lost, no verdict changed, no wrong byte was served, and no process panicked.
Three causes were not among the known issues: [clock-4](bugs/clock-4.md), [gateway-40](bugs/gateway-40.md) and [gateway-47](bugs/gateway-47.md). The first two have since had a fix, and [their plays now pass](#two-plays-after-the-fixes).

## What ran

[The storm](../tools/promise-check/storm/README.md) describes the plays. A fault counts once for each process that it struck. A slot is *busy* if the checker,
the builder or the median process was held up in it for over 400 ms.

| Commit | Play | Processes | Slots | Busy | Faults | Verdicts | Puts | Gets | Audits |
|---|---|---|---|---|---|---|---|---|---|
| f0442f6 | `hour` | 55 | 332 | 23 | 1,107 | 10,511 | 3,047 | 45,656 | 4,630 |
| f0442f6 | `known` | 279 | 35 | 31 | 413 | 8,691 | 511 | 7,704 | 1,496 |
| f0442f6 | `crowds` | 279 | 43 | 39 | 1,605 | 10,353 | 583 | 9,755 | 2,511 |
| f0442f6 | `storm` | 283 | 35 | 23 | 537 | 8,909 | 618 | 8,461 | 2,586 |
| f0442f6 | `detours` | 279 | 25 | 22 | 270 | 6,434 | 301 | 5,190 | 745 |
| f0442f6 | `detours` | 279 | 25 | 22 | 270 | 6,474 | 299 | 5,267 | 795 |
| f0442f6 | `clocks` | 27 | 23 | 2 | 25 | 480 | 315 | 5,179 | 294 |
| f0442f6 | `gateways` | 27 | 50 | 7 | 247 | 984 | 1,383 | 20,143 | 1,428 |
| f0442f6 | `hogs` | 27 | 21 | 1 | 3 | 440 | 745 | 11,040 | 268 |
| f0442f6 | `power` | 27 | 42 | 6 | 212 | 845 | 1,319 | 14,251 | 1,152 |
| f0442f6 | `outsiders` | 27 | 23 | 6 | 32 | 420 | 318 | 5,950 | 392 |
| f0442f6 | `homes` | 27 | 39 | 16 | 79 | 783 | 504 | 8,841 | 597 |
| f0442f6 | `stores` | 27 | 43 | 23 | 100 | 880 | 425 | 7,142 | 848 |
| f0442f6 | `finality` | 27 | 39 | 0 | 104 | 765 | 10,515 | 5,869 | 622 |
| f0442f6 | `turncoat` | 29 | 16 | 0 | 3 | 340 | 236 | 4,359 | 156 |
| f0442f6 | `steps` | 47 | 7 | 7 | 5 | 278 | 10 | 19 | 0 |
| 5e8b2cb | `victims` | 279 | 20 | 20 | 163 | 5,712 | 259 | 4,545 | 1,232 |
| 5e8b2cb | `stalls` | 279 | 13 | 7 | 550 | 2,721 | 144 | 1,847 | 362 |
| 5e8b2cb | `stalls` | 279 | 13 | 6 | 550 | 2,721 | 149 | 1,875 | 398 |
| 5e8b2cb | `misuse` | 29 | 15 | 1 | 7 | 320 | 200 | 3,495 | 248 |
| 5e8b2cb | `twins` | 29 | 33 | 0 | 46 | 680 | 488 | 8,993 | 844 |
| 5e8b2cb | `forgetting` | 31 | 23 | 1 | 7 | 460 | 355 | 8,472 | 316 |
| | all | 2,672 | 915 | 263 | 6,335 | 70,201 | 22,724 | 194,053 | 21,920 |

**`hour` ran for the first time,** for 67 minutes, with 1,107 faults and 16 changes of validators. It broke only B2, in the known ways. Seven seconds before their hour ended, 32 of 32 blobs
were read whole, and 253 of 255 custodians served all their lines. The other two had a lossy link then, or had just had one.

`run-chain` ran the example chain on f0442f6 for 32 blocks, with 32 faults at up to two of its seven validators, of which 17 took a disk. It refused all 6 withheld blobs, and every
validator gave all 276 confirmed puts. `run-lab` ran on 5e8b2cb. `forge` planted 29 forgeries in the record of `hogs`, and the judge caught each. These are not in the counts:

- **`run-local`** on 5e8b2cb failed its own check of the checker, which announced slots late on eight cores. It found no wrong answer. But 15 of 3,723 verdicts were late, nodes said 503 while
  a slot was left out, and 534 of its last gets were never sent: they waited behind 11 that took 30 s to refuse payloads which were no longer owed.
- **`spoilt-lines`** on a devnet of 313 processes, on 5e8b2cb: 82 of 314 audits lacked lines, as in [admitted-9](bugs/admitted-9.md). No byte was wrong. On so small a grid nobody said "available" of that blob.
- `detours` on 2bef8d9, which is the control below. Trials of the new plays, and one of `run-chain` in which the checker failed to start a validator.

## The promises

Cases are verdicts, calls or audits, and slots for B4, B6 and V14. Rows share cases. *Busy* cases missed a deadline in a busy slot, or at a node that was itself held up, and count neither way.
A slot of 272 validators needs most of eight cores for a second, so **the large plays were busy in most slots, even alone**. A deadline that was kept there still counts as kept.
**"Held" clears no [known issue](../README.md#known-issues)** whose fault was not tried.

| ID | Result | Cases | Broken | Busy | The check before | Why, or how far it was tried |
|---|---|---|---|---|---|---|
| B1 | **violated** | 51,897 | 13 | | violated | verdict-11, admitted-2, custody-1 |
| B2 | **violated** | 74,909 | 101 | 552 | violated | runtime-27, runtime-28 |
| B3 | held | 151,513 | | | held | |
| B4 | **violated** | 700 | 1 | 4 | violated | verdict-14 |
| B5 | held | 21,839 | | | held | for the whole hour in `hour` |
| B6 | **violated** | 700 | 2 | 7 | violated | verdict-14, admitted-8 |
| B7 | not observed | 0 | | | held | `views` did not run |
| V1 | held | 227,291 | | | held | |
| V2 | held | 227,291 | | | held | |
| V3 | held | 32,767 | | | held | |
| V4 | **violated** | 1,612 | 12 | | violated | verdict-11, admitted-2 |
| V5 | **violated** | 17,189 | 1 | | violated | custody-1 |
| V6 | held | 196 | | | held | pauses, cuts and clocks, and a cut that fools 2bef8d9 |
| V7 | held | 76,683 | | | held | |
| V8 | held | 24 | | | held | |
| V9 | held | 25,081 | | 390 | held | |
| V10 | held | 21,445 | | 30 | held | |
| V11 | held | 70,201 | | | held | |
| V12 | held | 70,201 | | | held | but see runtime-21 |
| V13 | held | 70,212 | | | held | B2 overrides it for an intact log |
| V14 | **violated** | 700 | 1 | 4 | violated | as B4 |
| V15 | held | 1 | | | held | |
| V16 | held | 1,040 | | | held | |
| V17 | held | 5,391 | | | held | |
| V18 | held | 21,445 | | 30 | held | votes only |
| V19 | held | 855 | | | held | |
| K1 | held | 21,839 | | | held | as B5, with an honest builder |
| K2 | held | 177 | | | held | |
| K3 | held | 1,513 | | | held | |
| K4 | held | 22,682 | | | held | |
| K5 | **violated** | 8,308 | 11 | | violated | clock-4, and the machine |
| K6 | held | 7,399 | | | held | |
| K7 | held | 9,494 | | | held | |
| K8 | held | 1,694 | | | held | |
| K9 | held | 309 | | | held | |
| K10 | held | 120 | | | held | while its holder lives |
| K11 | held | 237 | | | held | |
| K12 | held | 972 | | | held | |
| K13 | held | 1,513 | | | held | |
| G1 | held | 9,433 | | | held | |
| G2 | held | 69,181 | | | held | also in S3 |
| G3 | **violated** | 171,758 | 16 | | violated | gateway-40 |
| G4 | held | 176,670 | | | held | |
| G5 | held | 175,823 | | | held | |
| G6 | **violated** | 1,432 | 5 | | held | gateway-47; counted by hand, since the judge excuses a slow chain |
| G7 | **violated** | 215,590 | 39 | | held | gateway-47 |
| G8 | held | 8,063 | | | held | also with a finality of minutes |
| G9 | held | 1,654 | | | held | |
| G10 | held | 218,241 | | | held | |
| G11 | held | 375 | | | held | |
| G12 | held | 6,993 | | | held | |
| G13 | held | 40 | | | held | |
| G14 | held | 4 | | | held | |
| G15 | held | 677 | | | held | after the real hour too |
| G16 | held | 5,819 | | | held | |
| G17 | held | 20 | | | held | |
| C1 | held | 168 | | | held | |
| C2 | held | 118,145 | | | held | |
| C3 | held | 62 | | | held | |
| C4 | held | 9 | | | held | |
| C5 | held | 63,107 | | | held | |
| C6 | held | 81,312 | | | held | |
| O1 | held | 252,359 | | | held | |
| O2 | held | 165 | | | held | |
| O3 | **violated** | 155,402 | 11 | | violated | as K5 |
| O4 | held | 147,094 | | | held | |
| O5 | held | 4 | | | held | not the slow link |
| O6 | held | 89 | | | held | |
| O7 | held | 1 | | | held | one reader |
| O8 | not observed | 0 | | | held | `views` did not run |
| O9 | held | 918 | | | held | memory only: at most 68 MiB in `hour` |
| S1 | held | 1 | | | held | random junk |
| S2 | held | 2 | | | held | readers' requests |
| S3 | held | 2,672 | | | held | logs only |
| S4 | held | 24 | | | held | |
| S5 | not observed | 0 | | | held | `lies` did not run |
| S6 | held | 3 | | | held | an unlisted gateway |
| L1 | held | 4 | | | held | not among liars |
| L2 | held | 204 | | | held | changed proofs only |
| L3 | held | 2,405 | | | not observed | seven validators, so no vote rested on silence |
| L4 | held | 4 | | | held | simulated; none of these runs had a break |

## What explains each violation

| Promises | Bug | What the record shows | Control |
|---|---|---|---|
| B1, V4 | [verdict-11](bugs/verdict-11.md) | 3 victims said "available" of a withheld blob: 2 while the other honest nodes were down, and 1 whose noes were dropped. | No node that ignores silence was fooled, nor one that got its noes. |
| B1, V4 | [admitted-2](bugs/admitted-2.md) | 8 of 10 members and 1 of 14 others did so when honest peers' datagrams began to take 350 or 600 ms longer. It had been shown only in a model. | None of 12 without the detour. No fooled node confirmed. |
| B1, V5 | [custody-1](bugs/custody-1.md) | A sole holder voted `held` and then lost its disk. No later read succeeded. | With its disk, a holder hands the blob on. |
| B2 | [runtime-27](bugs/runtime-27.md) | 93 members were back in time, and recorded nothing: 45 without their log, 37 with no verdict on the slot before, 6 after a power cut, and 5 whose syncs were slow as well. | A member that is killed with a verdict on the slot before does decide. |
| B2 | [runtime-28](bugs/runtime-28.md) | 8 members with slow syncs had no verdict by 4 s. None voted late. | Six whose syncs had taken 0.2 to 1.8 s for a slot were on time. |
| B4, B6, V14 | [verdict-14](bugs/verdict-14.md) | 60% denied a full blob, and 3 of 40 steady members were on time. | All held a small blob. |
| B6 | probably [admitted-8](bugs/admitted-8.md) | With 60% silent, 2 of 12 nodes missed a slot. Both had round trips of 160 ms or more, and other plays shared the cores. | All 12 passed the other five such slots. |
| G3 | [gateway-40](bugs/gateway-40.md) | The first node in `gateway.nodes` began to give wrong addresses. The next 16 gets each ran out their 30 s, since a read kept its list, and blamed it only at its end. | A gateway that lists the liar last gave 40 of 40 at once. |
| G6, G7 | [gateway-47](bugs/gateway-47.md) | With a finality of 60 to 144 s, 21 gets of payloads that were not yet published had no answer in 100 s, and 18 got their 404 after over 66 s. Five of what was never put had no answer. | No other play had such a get. All 120 repeated puts were confirmed. |
| K5, O3 | [clock-4](bugs/clock-4.md) | In `crowds`, 8 audits timed out after all clocks had been an hour ahead. Each node then said "not yet" of two old slots to all its listeners without end: 370,000 datagrams a second in all, which filled the cores. | In `steps`, two nodes with such a step sent 200 a second a minute later, and three with a small step or none sent 0. |
| K5, O3 | the machine | 3 more audits timed out while plays shared cores. Their nodes waited 3.7 to 5.4 s for a processor meanwhile. The judge excuses no such audit. | Each served all its lines when it was asked again at once. |

## Attacks on links

The attacks of `detours` do fool 2bef8d9, so "held" now means something for them. These are the members among the victims that had all their samples.

| Attack | Fooled on 2bef8d9 | Fooled on f0442f6 |
|---|---|---|
| 97% to 99.7% loss, and colluders repeat their pongs (verdict-1) | 6 of 6 | 0 of 9 |
| A cut, with honest peers 300 ms or more farther away than colluders (verdict-5) | 4 of 8 | 0 of 12 |
| A detour that spares colluders (admitted-2) | 6 of 7 | 8 of 10 |
| None | 0 of 7 | 0 of 8 |

The figures for f0442f6 are of the second run, which had its cores to itself. The first shared them, and nothing fooled anybody there, so **a busy machine hides these bugs**.
The loss and the colluders' copies are made by the program that carries the datagrams, and not by a real flood.

## Two plays after the fixes

A further independent check ran the plays of clock-4 and gateway-40 on 6b963499, on four shared cores. They are not in the figures above. **The judge found no violation.**

| Play | Processes | Slots | Busy | Verdicts | Puts | Gets | Outcome |
|---|---|---|---|---|---|---|---|
| `steps` | 47 | 7 | 0 | 278 | 20 | 111 | None of the five nodes still said "not yet" a minute later. On f0442f6 two sent 200 a second. |
| `turncoat` | 29 | 16 | 0 | 340 | 225 | 4,231 | After the turn, the gateway that lists the liar first gave 40 of 40 payloads, each within 1.3 s. The control took at most 0.1 s. |

A first run of `steps` had no violation either, but the checker failed when it chose custodians to audit among validators that the play never starts. It now leaves those out,
and the table has the run after that. Only one of its slots was accepted, so it says little of custody. `crowds`, which first showed clock-4, did not run again.

## The check before

It ran 21 plays on five builds from 0bfd2df to dd79eff, for at most eleven minutes each. Of the 81 promises, 10 were violated, 70 held and 1 was not observed, and none of 8,646
confirmed puts was lost. On 2bef8d9, fewer plays had violated 25. It left three violations unexplained:

- **Five audits in `crowds` (K5, O3)** were put down to the machine. The same play now showed why the machine was busy: clock-4.
- **Three gets beside a lying node (G3)** were gateway-40, which `turncoat` shows on demand.
- **One member in `views` (B4)** heard no noes and still failed, with a view of 90%, after it had waited 400 ms for a processor. This is **explained only in part**. In `stalls`, nodes outside the committee that were stopped for 100 ms of each
  window failed in just that way in 14 of 14 cases with such a view, and in 0 of 16 with a full one. So a network this small leaves a thin view little room. But members passed all 35 times with that view and
  stalls of up to 135 ms, so the miss itself did not recur.

## What is still not covered

1. **Plays that did not run this time:** `views`, `lies`, `links`, `blackout` and `run-devnet`.
2. **Size.** No full grid, and no more than 283 processes. Deadlines at scale are not shown. The hour had no roll call.
3. **Disks.** The folders were in memory, so syncs were fast unless they were slowed. On ext4 any sync commits the journal, so a missing sync of a folder can hide. S3 was moto, and it hung and lost answers but was never down.
4. **Colluders stay sound nodes.** No builder spoils lines or lists falsely under the storm's judge, and nobody floods the committee.
5. **Routers** had forwarded ports, and only a network without a roll call was behind them.
6. **Other chains and clients.** Votes that the example chain holds back, a kept folder on a new chain, two processes on a key, and clients that hang up or never read.
