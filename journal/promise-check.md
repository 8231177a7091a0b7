# The promise check

An independent check ran every node, builder and gateway as its own `larkspurd` process, made them fail under load, and recorded every call and answer.
It held that record against the 81 promises of 2bef8d9, as they were frozen ([the list has grown since](promise-list.md)). A known issue counts as a violation.
All figures are **real and scaled down**: a grid of 32 with 272 validators, or of 16 with 20 to 48, on ten cores of one machine. Only L4 is simulated.

**Of 81 promises, 12 were violated, and 69 held in what was tried. The requirements B1, B2, B3, B4, B6 and B7 are among the violated.**
None of 21,783 confirmed puts was lost, no key voted both ways, no audit found a wrong byte, and no process panicked.
Two causes were new: [runtime-48](bugs/runtime-48.md), and [a clock that is put right while a node asks for the time](#what-explains-each-violation), which costs it five more slots. We put the other violations down to known issues, some of them by inference.
**Of the 29 plays, 21 ran on 34745ddd.** The other eight, with `hour`, ran [only on earlier commits](#what-is-still-not-covered). The counts are of all three commits.

## What ran

[The storm](../tools/promise-check/storm/README.md) describes the plays. Each had a fresh seed. A fault counts once for each process that it struck.
A slot is *busy* if the checker, the builder or the median process was held up in it for over 400 ms. Up to six plays ran at once, and only one of them was large.
The programs were release builds, but that of bcc331ed had no link-time optimisation.

| Commit | Play | Seed | Processes | Slots | Busy | Faults | Verdicts | Puts | Gets | Audits |
|---|---|---|---|---|---|---|---|---|---|---|
| 5995db47 | `victims` | 8101 | 279 | 20 | 14 | 163 | 5,712 | 250 | 4,377 | 1,232 |
| 5995db47 | `gateways` | 8110 | 27 | 51 | 0 | 261 | 990 | 1,470 | 22,627 | 1,469 |
| 5995db47 | `known` | 8102 | 279 | 34 | 13 | 413 | 8,513 | 467 | 7,308 | 1,492 |
| 5995db47 | `power` | 8111 | 27 | 40 | 0 | 216 | 813 | 1,411 | 15,132 | 1,160 |
| 5995db47 | `stalls` | 8103 | 279 | 13 | 1 | 550 | 2,721 | 158 | 1,941 | 359 |
| 5995db47 | `finality` | 8120 | 27 | 40 | 0 | 102 | 784 | 8,677 | 5,899 | 628 |
| 5995db47 | `detours` | 8104 | 279 | 24 | 11 | 270 | 6,474 | 313 | 5,351 | 780 |
| 5995db47 | `upgrade` | 8112 | 27 | 43 | 0 | 46 | 857 | 638 | 11,459 | 883 |
| 5995db47 | `links` | 8105 | 279 | 22 | 13 | 357 | 5,908 | 280 | 5,058 | 668 |
| 5995db47 | `doubles` | 8121 | 36 | 27 | 0 | 35 | 535 | 405 | 7,380 | 541 |
| 5995db47 | `twins` | 8113 | 29 | 34 | 0 | 46 | 680 | 505 | 9,115 | 844 |
| 5995db47 | `hogs` | 8122 | 27 | 22 | 0 | 3 | 440 | 739 | 10,319 | 268 |
| 5995db47 | `storm` | 8106 | 283 | 34 | 18 | 712 | 9,145 | 464 | 7,970 | 2,835 |
| 5995db47 | `clocks` | 8114 | 27 | 23 | 0 | 25 | 460 | 320 | 5,303 | 294 |
| 5995db47 | `lies` | 8107 | 281 | 21 | 14 | 10 | 5,812 | 281 | 4,935 | 676 |
| 5995db47 | `homes` | 8115 | 27 | 41 | 0 | 89 | 798 | 564 | 9,258 | 584 |
| 5995db47 | `offline` | 8123 | 55 | 23 | 0 | 23 | 1,104 | 164 | 2,936 | 339 |
| 5995db47 | `views` | 8108 | 279 | 22 | 3 | 346 | 5,319 | 348 | 5,683 | 803 |
| 5995db47 | `turncoat` | 8124 | 29 | 16 | 0 | 3 | 340 | 235 | 4,231 | 156 |
| 5995db47 | `forgetting` | 8116 | 31 | 22 | 0 | 7 | 460 | 361 | 8,527 | 292 |
| 5995db47 | `rude` | 8125 | 27 | 24 | 0 | 27 | 480 | 653 | 8,085 | 460 |
| bcc331ed | `blackout` | 8130 | 279 | 17 | 4 | 330 | 4,522 | 249 | 4,011 | 1,076 |
| bcc331ed | `stores` | 8133 | 27 | 40 | 0 | 90 | 820 | 653 | 7,837 | 791 |
| bcc331ed | `outsiders` | 8134 | 27 | 21 | 0 | 32 | 380 | 295 | 5,284 | 384 |
| bcc331ed | `batches` | 8131 | 279 | 12 | 2 | 262 | 2,721 | 150 | 1,824 | 185 |
| bcc331ed | `steps` | 8135 | 47 | 7 | 0 | 237 | 276 | 10 | 122 | 8 |
| bcc331ed | `hour` | 8140 | 55 | 329 | 0 | 1,092 | 10,385 | 2,689 | 43,088 | 4,741 |
| bcc331ed | `crowds` | 8132 | 279 | 40 | 7 | 1,605 | 10,061 | 625 | 10,028 | 2,653 |
| bcc331ed | `misuse` | 8136 | 29 | 15 | 0 | 7 | 300 | 202 | 3,697 | 248 |
| bcc331ed | `gateways` | 8150 | 27 | 50 | 0 | 257 | 968 | 1,472 | 20,778 | 1,418 |
| bcc331ed | `upgrade` | 8151 | 27 | 45 | 0 | 52 | 899 | 701 | 12,209 | 901 |
| 34745ddd | `known` | 9102 | 279 | 34 | 30 | 413 | 8,488 | 441 | 6,990 | 1,461 |
| 34745ddd | `gateways` | 9120 | 27 | 52 | 0 | 250 | 1,007 | 1,548 | 22,185 | 1,362 |
| 34745ddd | `clocks` | 9124 | 27 | 23 | 0 | 25 | 460 | 324 | 5,171 | 294 |
| 34745ddd | `power` | 9123 | 27 | 41 | 0 | 214 | 818 | 1,346 | 14,665 | 1,169 |
| 34745ddd | `twins` | 9127 | 29 | 33 | 0 | 52 | 660 | 487 | 8,941 | 844 |
| 34745ddd | `upgrade` | 9121 | 27 | 42 | 0 | 55 | 840 | 632 | 11,135 | 890 |
| 34745ddd | `stores` | 9132 | 27 | 41 | 0 | 96 | 840 | 445 | 7,185 | 818 |
| 34745ddd | `storm` | 9103 | 283 | 35 | 23 | 541 | 8,570 | 532 | 8,287 | 2,682 |
| 34745ddd | `doubles` | 9128 | 36 | 27 | 0 | 35 | 536 | 403 | 7,312 | 541 |
| 34745ddd | `finality` | 9122 | 27 | 39 | 0 | 93 | 755 | 8,420 | 5,519 | 621 |
| 34745ddd | `offline` | 9129 | 55 | 23 | 0 | 23 | 1,104 | 153 | 2,816 | 339 |
| 34745ddd | `turncoat` | 9126 | 29 | 16 | 0 | 3 | 340 | 233 | 4,374 | 156 |
| 34745ddd | `homes` | 9135 | 27 | 41 | 0 | 71 | 806 | 546 | 9,380 | 580 |
| 34745ddd | `views` | 9105 | 279 | 22 | 13 | 346 | 5,591 | 335 | 5,517 | 783 |
| 34745ddd | `hogs` | 9125 | 27 | 22 | 0 | 3 | 440 | 752 | 11,013 | 268 |
| 34745ddd | `rude` | 9134 | 27 | 24 | 0 | 22 | 480 | 629 | 8,164 | 445 |
| 34745ddd | `forgetting` | 9133 | 31 | 30 | 0 | 7 | 600 | 374 | 9,663 | 348 |
| 34745ddd | `detours` | 9108 | 279 | 24 | 17 | 270 | 6,202 | 312 | 5,370 | 795 |
| 34745ddd | `outsiders` | 9130 | 27 | 22 | 0 | 32 | 400 | 314 | 5,584 | 388 |
| 34745ddd | `misuse` | 9131 | 29 | 15 | 0 | 7 | 300 | 218 | 3,778 | 248 |
| 34745ddd | `steps` | 9136 | 47 | 7 | 0 | 237 | 276 | 15 | 128 | 4 |
| | all | | 5,356 | 1,785 | 183 | 10,463 | 129,190 | 44,208 | 434,949 | 44,204 |

**`hour`** ran for 67 minutes, with 1,092 faults and 16 changes of validators. In the last 50 s of their hour, 33 of 33 reads gave a whole blob, and 263 of 264 audits found all of a custodian's lines.
The other custodian had a failing disk and a lossy link in the 30 s before.

All three runs of **`upgrade`** began on 2bef8d9, and all 27 processes were ready within three slots of their upgrade. In **`victims`**, 141 of 152 victims had all their samples of a withheld blob, and none was fooled.
In each run of `offline`, all 8 nodes that had started without a link were ready within two slots of its return. In the first run of `rude`, clients hung up on 6,836 calls or left them unread, and abandoned 227 puts.

`run-chain` ran the example chain beside nodes of 5995db47 for 32 blocks, with 32 faults, of which 8 took a disk. The example was built from a working copy between 465607d7 and 55bcce40. It refused all 6 withheld blobs, and every validator gave all 280 confirmed puts.
`run-lab` ran on bcc331ed and 34745ddd. `forge` planted 29 forgeries in the first record of `hogs`, and the judge caught each. These are not in the counts:

- **`run-devnet`** on bcc331ed, with 320 nodes and 30% liars, and **with spoilers** on 5995db47, where 60% give wrong bytes or none. The gateway kept all its promises, with 209 and 177 confirmed puts, and the lab's own checks passed. Both have the seed of their scenario.
- **`run-local`** on bcc331ed, with seed 8141. All 3,821 verdicts of steady members were on time, and all 1,283 audits passed. It failed on 54 of its last 1,956 gets, which is [the checker's error](#where-the-checker-was-wrong).

## The promises

Cases are verdicts, calls or audits, and slots for B4, B6 and V14. Rows share cases. *Busy* cases missed a deadline in a busy slot, or at a node that was itself held up, and count neither way.
A slot of 272 validators needs most of eight cores for a second, so **the large plays were busy in 183 of 374 slots**. A deadline that was kept there still counts as kept.
**"Held" clears no [known issue](../KNOWN_ISSUES.md)** whose fault was not tried.

| ID | Result | Cases | Broken | Busy | The check before | Why, or how far it was tried |
|---|---|---|---|---|---|---|
| B1 | **violated** | 98,647 | 19 | | violated | verdict-11, admitted-2 |
| B2 | **violated** | 140,028 | 184 | 3 | violated | runtime-27, runtime-28, and a clock that was put right; one more was [the checker's error](#where-the-checker-was-wrong) |
| B3 | **violated** | 272,082 | 9 | | violated | runtime-21 |
| B4 | **violated** | 1,384 | 3 | 1 | violated | verdict-14, and probably verdict-21 |
| B5 | held | 44,095 | | | held | for the whole hour in `hour` |
| B6 | **violated** | 1,384 | 7 | 2 | violated | verdict-14, storm-2, and probably verdict-21 |
| B7 | **violated** | 21,271 | 15 | 1 | violated | verdict-21; counted by hand in `batches`, since the judge leaves out members that lose datagrams |
| V1 | held | 413,417 | | | held | |
| V2 | held | 413,417 | | | held | |
| V3 | held | 63,439 | | | held | |
| V4 | **violated** | 3,296 | 19 | | violated | as B1 |
| V5 | held | 31,425 | | | held | the holder of custody-1 had handed its small blob on before it died |
| V6 | held | 202 | | | held | pauses, cuts, steps of the clock and floods |
| V7 | held | 134,955 | | | held | |
| V8 | held | 96 | | | held | |
| V9 | **violated** | 45,551 | 2 | 5 | violated | a clock that was put right |
| V10 | held | 40,415 | | | held | 17 votes of 2bef8d9 were [the checker's error](#where-the-checker-was-wrong) |
| V11 | held | 129,190 | | | held | |
| V12 | held | 129,181 | | | held | the nine cases of B3 had two nodes on a key, which this row assumes away |
| V13 | held | 129,282 | | | held | B2 overrides it for an intact log |
| V14 | **violated** | 1,384 | 3 | 1 | violated | as B4 |
| V15 | held | 2 | | | held | |
| V16 | held | 2,134 | | 2 | held | |
| V17 | held | 9,818 | | | held | |
| V18 | held | 40,415 | | | held | votes only |
| V19 | held | 1,671 | | | held | |
| K1 | held | 44,095 | | | held | as B5, with an honest builder |
| K2 | held | 460 | | | held | |
| K3 | held | 2,995 | | | held | |
| K4 | held | 45,728 | | | held | |
| K5 | held | 14,034 | | | held | |
| K6 | held | 12,257 | | | held | |
| K7 | held | 16,342 | | | held | |
| K8 | held | 3,563 | | | held | |
| K9 | held | 614 | | | held | |
| K10 | held | 229 | | | held | while its holder lives |
| K11 | held | 346 | | | held | |
| K12 | held | 1,080 | | | held | |
| K13 | held | 2,995 | | | held | |
| G1 | held | 21,783 | | | held | |
| G2 | held | 158,521 | | | held | also in S3, and across an upgrade |
| G3 | held | 391,244 | | | held | |
| G4 | held | 402,725 | | | held | also of half a body |
| G5 | held | 400,238 | | | held | |
| G6 | **violated** | 3,451 | 20 | | violated | gateway-47; counted by hand, since the judge excuses a slow chain |
| G7 | **violated** | 476,563 | 66 | | violated | gateway-47 |
| G8 | held | 18,424 | | | held | also with a finality of minutes |
| G9 | held | 3,655 | | | held | |
| G10 | held | 482,443 | | | held | |
| G11 | held | 764 | | | held | |
| G12 | held | 13,282 | | | held | |
| G13 | held | 146 | | | held | also with S3 down |
| G14 | held | 8 | | | held | |
| G15 | held | 1,055 | | | held | after the real hour too |
| G16 | held | 10,667 | | | held | |
| G17 | held | 40 | | | held | |
| C1 | held | 336 | | | held | |
| C2 | held | 204,963 | | | held | |
| C3 | held | 124 | | | held | |
| C4 | held | 18 | | | held | |
| C5 | **violated** | 116,911 | 1 | | held | runtime-48; counted by hand, since the judge leaves out nodes that restart |
| C6 | held | 142,892 | | | held | |
| O1 | held | 420,069 | | | held | |
| O2 | held | 413 | | | held | |
| O3 | held | 285,759 | | | violated | runtime-38 did not recur |
| O4 | held | 271,725 | | | violated | the same |
| O5 | held | 16 | | | held | also another chain's or key's folder; not the slow link |
| O6 | held | 178 | | | held | |
| O7 | held | 2 | | | held | one reader |
| O8 | held | 8 | | | held | |
| O9 | held | 1,789 | | | held | memory only: at most 78 MiB |
| S1 | held | 2 | | | held | random junk |
| S2 | held | 4 | | | held | readers' requests |
| S3 | held | 5,356 | | | held | logs only |
| S4 | held | 48 | | | held | |
| S5 | held | 109 | | | held | |
| S6 | held | 6 | | | held | an unlisted gateway |
| L1 | held | 27 | | | held | also among liars |
| L2 | held | 408 | | | held | changed proofs only |
| L3 | held | 2,437 | | | held | seven validators, so no vote rested on silence |
| L4 | held | 8 | | | held | simulated; none of these runs had a break |

## What explains each violation

| Promises | Bug | What the record shows | Control |
|---|---|---|---|
| B1, V4 | [verdict-11](bugs/verdict-11.md) | 6 victims said "available" of a withheld blob: 4 while the other honest nodes were down, and 2 whose noes were dropped. | No node that ignores silence was fooled, nor one that got its noes. |
| B1, V4 | [admitted-2](bugs/admitted-2.md) | 13 of 23 victims did so when honest peers' datagrams began to take 600 ms longer, among them 12 of 13 members. | None of 25 at 350 ms, of 24 without a fault, of 48 under heavy loss with repeated pongs, or of 48 in an uneven cut. No fooled node confirmed. |
| B2 | [runtime-27](bugs/runtime-27.md) | 169 members were back in time, and sat the slot out: 85 without their log, 40 that joined after a break of over 7.5 s, 35 at their first start after the upgrade, and 6 after a power cut. Three had a shorter break, in which their clocks were set back and put right. | The members that `known` killed within a slot, with their logs, did decide it. |
| B2 | [runtime-28](bugs/runtime-28.md) | 13 members whose syncs took 1.9 s or more had no verdict by 4 s. None voted late. | Six whose syncs had taken 0.2 to 1.8 s for a slot were on time. |
| B2, V9 | [clock-14](bugs/clock-14.md) | Two nodes were restarted with clocks 9,266 s behind, which were put right about 45 ms later. They sat out six slots, in two of which one was a steady member, and still logged that difference a minute later (`storm`, 34745ddd). By reading: `Skew` keeps an offset from the clock as it was at the question, and adds it to the clock as it is later, so a step counts twice. The guard then waits its whole minute for the other hosts' time. | Three nodes with the same fault, which started just after the step, lost one slot. |
| B3 | [runtime-21](bugs/runtime-21.md) | In 9 slots, one of two processes on a key said "available" and the other "unavailable". In 6 the standby was cut off, in 1 its view was thin, and in 2 the first woke from a pause. At most one of the two voted. | No standby contradicted a process that was dead. |
| B4, B6, V14 | [verdict-14](bugs/verdict-14.md) | 60% denied a full blob, twice, and 2 of 46 and 2 of 37 steady members were on time. | All held a small blob. |
| B6 | [storm-2](bugs/storm-2.md) | 60% lost their disks in a slot, and joined again from 1.7 to 2.7 s. All 67 steady nodes outside the committee failed, and all 43 members had passed by then. Such a node [counts like a false denier](silence-off.md#false-denial). **This is an inference**: the record has no datagrams, and the slot was almost busy. | All 71 passed when the 60% came back on their own disks. |
| B4, B6, B7, V14 | [verdict-21](bugs/verdict-21.md) | In `batches`, all 15 members with a view of 90% failed when the pings behind their first subscriptions were lost, and so did 9 other nodes. With 60% silent and 5% down, four steady nodes heard no noes and still failed: three outside the committee in `views`, and 1 of 36 members in `known` (34745ddd). That member **had a full view**, and had waited 329 ms for a processor. That these four lost a batch **is an inference**. | All 24 passed when later pings were lost, and all 48 with a full view. |
| G6, G7 | [gateway-47](bugs/gateway-47.md) | With a finality of 64 to 144 s, 30 gets had no answer in 100 s, and 36 had one after over 66 s. Of what was never put, 10 had none and 10 a late 404. | All were at gateways whose clients do not tell their finality. At the others, 32 gets of what was never put had their 404 within 10 s, and one broke off. |
| C5 | [runtime-48](bugs/runtime-48.md) | A member was killed at 0.5 s, between writing its "available" and telling it. It joined again at 0.74 s. Its new stream had no event of that verdict, and its vote was lost. | Members that were killed before their verdict voted once they were back. |

Some busy misses were large. In the slot of `crowds` in which 60% woke from a pause, all 74 steady nodes outside the committee failed while all members passed. They listen only late in the slot, and had waited 0.3 to 0.8 s for a processor.
In `detours` on 34745ddd, none of 4 steady members passed the slot after 163 paused colluders had woken.

## Where the checker was wrong

The judges were not changed. The table above has these corrections, which were made by hand.

- **The judge holds an old program to a new rule.** In `upgrade`, nodes that still ran 2bef8d9 cast 17 votes of "unavailable", as that version may. The judge knows only votes of "available", and called them forged.
  Each verifies by the specification of 2bef8d9, and none came from a thin view.
- **The judge dates a verdict by when it was heard.** So it held runtime-48 against B2. That verdict was on disk in time, and the case is counted under C5.
- **`run-local` counts a get with no answer in its record as a lost payload.** Its last gets go in eight queues for each gateway, and have 40 s. One queue waited 30 s for the refusal of a payload that was no longer owed, and 54 gets were unsent or open at the end.
  That gateway had given all 54 before, and other gateways gave them then.

## The check before

It ran 27 plays on c5ff08ec, de5748c3 and fd55ea8a, with `hour`. Of the 81 promises, 13 were violated and 68 held, and none of 11,461 confirmed puts was lost.
It found [verdict-21](bugs/verdict-21.md), [runtime-38](bugs/runtime-38.md), and two ways in which a clock that is put right costs a member a slot. This time runtime-38 did not recur.
One audit had found wrong bytes, which it put down to an audit that could take another reader's pages. None did this time.

## What is still not covered

1. **Not run on 34745ddd:** `victims`, `stalls`, `links`, `lies`, `run-chain` and the devnet with spoilers, which ran on 5995db47; and `hour`, `crowds`, `blackout`, `batches`, `run-devnet` and `run-local`, which ran on bcc331ed.
2. **Size.** No full grid, and no more than 321 processes. Deadlines at scale are not shown. The hour and the upgrade had no roll call.
3. **Disks.** The folders were in memory, so syncs were fast unless they were slowed. On ext4 any sync commits the journal, so a missing sync of a folder can hide. S3 was moto.
4. **Colluders stay sound nodes.** No builder spoils lines or lists falsely under the storm's judge, and nobody floods the committee.
5. **Routers** had forwarded ports, and only a network without a roll call was behind them.
6. **Other chains and clients.** Votes that the example chain holds back, a kept folder on a new chain with the same ID, and rude clients with blobs of full size.
