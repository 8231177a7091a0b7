# The promise check

An independent check ran every node, builder and gateway as its own `larkspurd` process, made them fail under load, and recorded every call and answer.
It held that record against [the 81 promises of 2bef8d9](../tools/promise-check/storm/promises.md), as they were frozen. A known issue counts as a violation.
All figures are **real and scaled down**: a grid of 32 with 272 validators, or of 16 with 20 to 48, on ten cores of one machine. Only L4 is simulated.

**Of 81 promises, 13 were violated, and 68 held in what was tried. The requirements B1, B2, B3, B4, B6 and B7 are among the violated.**
None of 11,461 confirmed puts was lost, no key voted both ways, and no process panicked. One audit found wrong bytes, which we put down to [the checker](#where-the-checker-was-wrong).
Four causes were not among the known issues: [verdict-21](bugs/verdict-21.md), [runtime-38](bugs/runtime-38.md), and two ways in which a clock that is put right costs a member a slot.

## What ran

[The storm](../tools/promise-check/storm/README.md) describes the plays, of which `rude`, `upgrade`, `doubles`, `offline` and `batches` are new. A fault counts once for each process that it struck.
A slot is *busy* if the checker, the builder or the median process was held up in it for over 400 ms. Up to four plays ran at once, and only one of them was large.

| Commit | Play | Seed | Processes | Slots | Busy | Faults | Verdicts | Puts | Gets | Audits |
|---|---|---|---|---|---|---|---|---|---|---|
| c5ff08ec | `hour` | 7101 | 55 | 331 | 53 | 996 | 10,449 | 2,839 | 43,002 | 4,581 |
| c5ff08ec | `known` | 7102 | 279 | 34 | 30 | 413 | 8,773 | 464 | 7,259 | 1,496 |
| c5ff08ec | `gateways` | 7120 | 27 | 52 | 4 | 257 | 1,018 | 1,610 | 20,595 | 1,304 |
| c5ff08ec | `rude` | 7131 | 27 | 25 | 0 | 25 | 500 | 702 | 8,447 | 440 |
| c5ff08ec | `storm` | 7110 | 283 | 34 | 28 | 538 | 8,346 | 523 | 7,825 | 2,694 |
| c5ff08ec | `clocks` | 7121 | 27 | 23 | 0 | 25 | 480 | 324 | 5,365 | 294 |
| c5ff08ec | `upgrade` | 7132 | 27 | 45 | 0 | 50 | 898 | 693 | 12,087 | 914 |
| c5ff08ec | `crowds` | 7111 | 279 | 45 | 43 | 1,605 | 10,884 | 648 | 10,331 | 2,507 |
| c5ff08ec | `twins` | 7122 | 29 | 34 | 3 | 46 | 680 | 503 | 9,176 | 844 |
| c5ff08ec | `stores` | 7133 | 27 | 42 | 0 | 108 | 860 | 428 | 6,879 | 844 |
| c5ff08ec | `power` | 7123 | 27 | 44 | 9 | 213 | 880 | 1,113 | 13,913 | 1,174 |
| c5ff08ec | `views` | 7112 | 279 | 23 | 17 | 346 | 5,863 | 338 | 5,347 | 824 |
| c5ff08ec | `doubles` | 7134 | 36 | 27 | 0 | 35 | 535 | 397 | 7,119 | 538 |
| c5ff08ec | `lies` | 7113 | 281 | 22 | 22 | 10 | 5,984 | 286 | 4,976 | 676 |
| c5ff08ec | `misuse` | 7124 | 29 | 15 | 1 | 7 | 320 | 204 | 3,544 | 248 |
| c5ff08ec | `forgetting` | 7125 | 31 | 30 | 2 | 7 | 600 | 367 | 9,761 | 348 |
| de5748c3 | `batches` | 7140 | 279 | 13 | 7 | 262 | 2,721 | 144 | 1,696 | 193 |
| de5748c3 | `offline` | 7136 | 55 | 23 | 0 | 23 | 1,104 | 148 | 2,791 | 339 |
| de5748c3 | `links` | 7114 | 279 | 23 | 20 | 357 | 6,080 | 281 | 4,874 | 690 |
| de5748c3 | `finality` | 7160 | 27 | 39 | 0 | 103 | 758 | 9,431 | 5,655 | 623 |
| de5748c3 | `outsiders` | 7150 | 27 | 23 | 1 | 32 | 420 | 319 | 5,830 | 392 |
| de5748c3 | `blackout` | 7115 | 279 | 17 | 17 | 330 | 4,622 | 238 | 3,665 | 1,005 |
| de5748c3 | `turncoat` | 7151 | 29 | 17 | 0 | 3 | 340 | 245 | 4,395 | 156 |
| de5748c3 | `homes` | 7161 | 27 | 43 | 0 | 97 | 844 | 579 | 9,716 | 614 |
| fd55ea8a | `hogs` | 7153 | 27 | 23 | 1 | 3 | 460 | 734 | 10,555 | 268 |
| fd55ea8a | `detours` | 7116 | 279 | 24 | 21 | 270 | 6,311 | 316 | 5,431 | 770 |
| fd55ea8a | `steps` | 7162 | 47 | 7 | 0 | 5 | 276 | 19 | 133 | 4 |
| | all | | 3,098 | 1,078 | 279 | 6,166 | 81,006 | 23,893 | 230,367 | 24,780 |

**`hour`** ran for 68 minutes, with 996 faults and 16 changes of validators. Seven seconds before their hour ended, 32 of 32 blobs were read whole, and 253 of 256 custodians served all their lines.
The other three had a failing disk, and a partition or a pause, in the 30 s before.

**`upgrade`** began on 2bef8d9, and all 27 processes were ready within three slots of their upgrade. In **`rude`**, clients hung up on 6,686 calls or left them unread, and abandoned 259 puts. It broke no promise.
In `stores`, S3 was down twice, for 21 and 29 s.

`run-chain` ran the example chain on c5ff08ec for 29 blocks, with 31 faults, of which 13 took a disk. It refused all 5 withheld blobs, and every validator gave all 233 confirmed puts.
`run-lab` ran on de5748c3. `forge` planted 29 forgeries in the record of `clocks`, and the mended judge caught each. These are not in the counts:

- **`run-devnet`** on de5748c3, with 320 nodes and 30% liars: the gateway kept all its promises, and nobody was fooled. One of 2,782 verdicts of members was **30 ms late**, which breaks B2. It was an "unavailable" of a withheld blob,
  and the other members' were spread from 3.59 to 3.96 s. That suggests a wait for a processor, but a devnet does not measure it.
- **`run-local`** on de5748c3 again failed its own check of the checker, which announced slots late on eight cores. It found no wrong answer. But 31 of 3,721 verdicts were late, one audit of 1,285 timed out on a row,
  nodes said 503 while no slot was announced, and 878 of its last gets were never sent: they waited behind 18 that took 30 s to refuse payloads which were no longer owed.
- First runs of `doubles` and `offline`, while those plays were being written.
- **`offline` again,** with the same seed on fd55ea8a, which has the fix of runtime-38. All 8 restarted nodes were ready within 24 s of the end of their cuts. The run was stopped before its last audits, and was not judged.

## The promises

Cases are verdicts, calls or audits, and slots for B4, B6 and V14. Rows share cases. *Busy* cases missed a deadline in a busy slot, or at a node that was itself held up, and count neither way.
A slot of 272 validators needs most of eight cores for a second, so **the large plays were busy in most slots**. A deadline that was kept there still counts as kept.
**"Held" clears no [known issue](../README.md#known-issues)** whose fault was not tried.

| ID | Result | Cases | Broken | Busy | The check before | Why, or how far it was tried |
|---|---|---|---|---|---|---|
| B1 | **violated** | 59,920 | 10 | | violated | verdict-11, admitted-2 |
| B2 | **violated** | 86,869 | 122 | 307 | [runtime-28](bugs/runtime-28.md) | runtime-27, runtime-28, and a clock that was put right |
| B3 | **violated** | 173,538 | 3 | | held | runtime-21 |
| B4 | **violated** | 844 | 2 | 4 | violated | verdict-14, verdict-21 |
| B5 | held | 24,721 | | | held | for the whole hour in `hour` |
| B6 | **violated** | 844 | 1 | 5 | violated | verdict-14 |
| B7 | **violated** | 11,208 | 1 | 129 | not observed | verdict-21; counted by hand, since the judge leaves out slots in which nodes move |
| V1 | held | 262,203 | | | held | |
| V2 | held | 262,203 | | | held | |
| V3 | held | 37,082 | | | held | |
| V4 | **violated** | 2,307 | 10 | | violated | as B1 |
| V5 | held | 20,334 | | | violated | the holder of custody-1 had handed its small blob on before it died |
| V6 | held | 32 | | | held | floods and uneven cuts; `victims` did not run |
| V7 | held | 77,228 | | | held | |
| V8 | held | 44 | | | held | |
| V9 | **violated** | 28,851 | 1 | 202 | held | a clock that was put right |
| V10 | held | 24,954 | | | held | |
| V11 | held | 81,006 | | | held | |
| V12 | held | 81,003 | | | held | the three cases of B3 had two nodes on a key, which this row assumes away |
| V13 | held | 81,043 | | | held | B2 overrides it for an intact log |
| V14 | **violated** | 844 | 2 | 4 | violated | as B4 |
| V15 | held | 1 | | | held | |
| V16 | held | 1,550 | | | held | |
| V17 | held | 6,602 | | | held | |
| V18 | held | 24,954 | | | held | votes only |
| V19 | held | 992 | | | held | |
| K1 | held | 24,721 | | | held | as B5, with an honest builder |
| K2 | held | 295 | | | held | |
| K3 | held | 1,793 | | | held | |
| K4 | held | 25,685 | | | held | one more audit was [the checker's error](#where-the-checker-was-wrong) |
| K5 | held | 8,018 | | | violated | |
| K6 | held | 5,873 | | | held | |
| K7 | held | 11,824 | | | held | |
| K8 | held | 2,120 | | | held | |
| K9 | held | 346 | | | held | |
| K10 | held | 126 | | | held | while its holder lives |
| K11 | held | 194 | | | held | |
| K12 | held | 976 | | | held | |
| K13 | held | 1,793 | | | held | |
| G1 | held | 11,461 | | | held | |
| G2 | held | 83,409 | | | held | also in S3, and across an upgrade |
| G3 | held | 206,907 | | | [gateway-40](bugs/gateway-40.md) | |
| G4 | held | 213,176 | | | held | also of half a body |
| G5 | held | 211,810 | | | held | |
| G6 | **violated** | 1,795 | 11 | | violated | gateway-47; counted by hand, since the judge excuses a slow chain |
| G7 | **violated** | 253,336 | 35 | 1 | violated | gateway-47 |
| G8 | held | 9,695 | | | held | also with a finality of minutes |
| G9 | held | 1,987 | | | held | |
| G10 | held | 256,056 | | | held | |
| G11 | held | 372 | | | held | |
| G12 | held | 7,278 | | | held | |
| G13 | held | 50 | | | held | also with S3 down |
| G14 | held | 4 | | | held | |
| G15 | held | 668 | | | held | after the real hour too |
| G16 | held | 5,723 | | | held | |
| G17 | held | 20 | | | held | |
| C1 | held | 168 | | | held | |
| C2 | held | 131,030 | | | held | |
| C3 | held | 62 | | | held | |
| C4 | held | 9 | | | held | |
| C5 | held | 72,717 | | | held | |
| C6 | held | 92,532 | | | held | |
| O1 | held | 275,807 | | | held | |
| O2 | held | 240 | | | held | |
| O3 | **violated** | 178,159 | 35 | | violated | runtime-38 |
| O4 | **violated** | 170,180 | 39 | | held | runtime-38 |
| O5 | held | 8 | | | held | also another chain's or key's folder; not the slow link |
| O6 | held | 89 | | | held | |
| O7 | held | 1 | | | held | one reader |
| O8 | held | 4 | | | not observed | |
| O9 | held | 1,079 | | | held | memory only: at most 59 MiB in `hour` |
| S1 | held | 1 | | | held | random junk |
| S2 | held | 2 | | | held | readers' requests |
| S3 | held | 3,098 | | | held | logs only |
| S4 | held | 24 | | | held | |
| S5 | held | 109 | | | not observed | |
| S6 | held | 3 | | | held | an unlisted gateway |
| L1 | held | 23 | | | held | also among liars |
| L2 | held | 204 | | | held | changed proofs only |
| L3 | held | 2,046 | | | held | seven validators, so no vote rested on silence |
| L4 | held | 4 | | | held | simulated; none of these runs had a break |

## What explains each violation

| Promises | Bug | What the record shows | Control |
|---|---|---|---|
| B1, V4 | [verdict-11](bugs/verdict-11.md) | 3 victims said "available" of a withheld blob: 2 while the other honest nodes were down, and 1 whose noes were dropped. | No node that ignores silence was fooled, nor one that got its noes. |
| B1, V4 | [admitted-2](bugs/admitted-2.md) | 7 of 15 members that had their samples did so when honest peers' datagrams began to take longer (fd55ea8a). | None of 7 without a fault, of 12 under heavy loss with repeated pongs, or of 15 in an uneven cut. No fooled node confirmed. |
| B2 | [runtime-27](bugs/runtime-27.md) | 116 members were back in time, and sat the slot out: 53 without their log, 32 after a break of over 7.5 s, 20 after a power cut, and 11 at their first start after the upgrade. | The four members that `known` killed within a slot, with their logs, did decide it. |
| B2 | [runtime-28](bugs/runtime-28.md) | 3 members whose syncs took 2.6 or 5 s had no verdict by 4 s. None voted late. | Six whose syncs had taken 0.2 to 1.8 s for a slot were on time. |
| B2 | new | 2 members restarted on their logs with clocks that were hours behind, and joined under 5 s later, once those had been put right. They sat the slot out, probably since the step counts as a break. One had failing syncs too. | None was run. |
| B2, V9 | new | A member joined with an empty disk and a clock 17 hours ahead, which was put right 15 s before a slot. That slot was announced to it 3 s late, and it sat it out. The guard moves the tenure's beginning to the next announcement, and not back by the step. | A node outside the committee with the same faults did the same. The other 28 steady validators passed. |
| B3 | [runtime-21](bugs/runtime-21.md) | In 3 of 3 slots in which one of two processes on a key was cut off, one said "available" and the other "unavailable". Only the first voted. | No standby contradicted a process that was dead or paused. |
| B4, B6, V14 | [verdict-14](bugs/verdict-14.md) | 60% denied a full blob, and 1 of 44 steady members was on time. | All held a small blob. |
| B4, B7, V14 | [verdict-21](bugs/verdict-21.md) | With 60% silent, 1 of 46 members heard no noes and still failed. It had a view of 90%, and had waited 131 ms for a processor. `batches` gives the same record on demand: 24 of 24 such nodes failed when the pings behind their first subscriptions were lost. What cost this member its batch is not recorded. | All 24 passed when later pings were lost, and all 48 with a full view. |
| G6, G7 | [gateway-47](bugs/gateway-47.md) | With a finality of 60 to 144 s, 17 gets had no answer in 100 s, and 18 had one after over 66 s. Of what was never put, 5 had none and 6 a late 404 (de5748c3). | No other play had such a get. All 120 repeated puts were confirmed. |
| O3, O4 | [runtime-38](bugs/runtime-38.md) | 4 nodes that had started in a cut of 51 or 99 s were ready only 47 to 83 s after its end. They said "available" meanwhile. | Nodes that were only cut off were ready within 4 s. |

Some busy misses were large. In two slots of `crowds` in which 60% came back, all 69 and all 71 steady nodes outside the committee failed while all members passed: they listen only late in the slot, and had waited over a second for a processor.
In `views` and `detours`, no steady member passed the slot after 163 paused colluders had woken.

## Where the checker was wrong

- **An audit could take another reader's pages.** In `upgrade`, one audit found another header and all 17 lines wrong, just as forty readers were ending. The audit did not look at who had sent a page, or at its slot, and a socket can get the port of a reader
  that has ended. With only 1,000 ports to choose from, 10 of 1,939 audits failed in just that way, each after such pages, and with all ports none of 1,932. The first audit's datagrams were not kept, so for it **this is an inference**.
  An audit now takes only its custodian's answers on its slot.
- **The judge took a read before the decision for the accepted blob.** In `twins`, that read gave the rival blob, as [the guide](../docs/rollups.md#try-it) allows, and 17 true puts and 294 gets were called false.
  Such a read must now give the accepted blob, or one of the other header's length. The same record was judged again.

## The check before

It ran 20 plays on f0442f6 and 5e8b2cb, with `hour` for the first time. Of the 81 promises, 12 were violated, 66 held and 3 were not observed, and none of 9,433 confirmed puts was lost.
It found [clock-4](bugs/clock-4.md), [gateway-40](bugs/gateway-40.md) and gateway-47. The first two did not recur in `crowds`, `steps` or `turncoat`. It also showed that the attacks of `detours` fool 2bef8d9, and that a busy machine hides them.
A miss in `views` that it could explain only in part had the marks of verdict-21.

## What is still not covered

1. **Plays that did not run this time:** `victims`, `stalls` and the devnet with spoilt lines. Most plays ran before the fixes that followed c5ff08ec, and none on a commit after fd55ea8a.
2. **Size.** No full grid, and no more than 321 processes. Deadlines at scale are not shown. The hour and the upgrade had no roll call.
3. **Disks.** The folders were in memory, so syncs were fast unless they were slowed. On ext4 any sync commits the journal, so a missing sync of a folder can hide. S3 was moto.
4. **Colluders stay sound nodes.** No builder spoils lines or lists falsely under the storm's judge, and nobody floods the committee.
5. **Routers** had forwarded ports, and only a network without a roll call was behind them.
6. **Other chains and clients.** Votes that the example chain holds back, a kept folder on a new chain with the same ID, and rude clients with blobs of full size.
