# The promise check, after the fixes

An independent check ran every node, builder and gateway as its own `larkspurd` process, made them fail under load, and recorded every call and answer.
It held that record against [the 81 promises of 2bef8d9](../tools/promise-check/storm/promises.md), as they were frozen. A known issue counts as a violation.
All figures are **real and scaled down**: a grid of 32 with 272 validators, or of 16 with 20, on ten cores of one machine. Only L4 is simulated.

**Of 81 promises, 10 were violated, 70 held in what was tried, and 1 was not observed. The requirements B1, B2, B4 and B6 are among the violated.**
None of 8,646 confirmed puts was lost, no verdict changed, no wrong byte was served, and no process panicked. On 2bef8d9, fewer plays violated 25.

## What ran

The fixes landed while the check ran, so each play had the newest build at its start. **Only the rows of dd79eff are of the last build.**
[The storm](../tools/promise-check/storm/README.md) describes the plays. A fault counts once for each process that it struck.

| Commit | Play | Processes | Slots | Faults | Verdicts | Puts | Gets | Audits |
|---|---|---|---|---|---|---|---|---|
| 0bfd2df | `links` | 279 | 28 | 357 | 7,168 | 291 | 5,066 | 673 |
| 3f06722 | `clocks` | 27 | 24 | 25 | 460 | 324 | 5,306 | 294 |
| 3f06722 | `gateways` | 27 | 52 | 257 | 985 | 1,543 | 20,311 | 1,256 |
| 3f06722 | `known` | 279 | 37 | 413 | 9,079 | 530 | 7,877 | 1,524 |
| ff5f08c | `hogs` | 27 | 23 | 3 | 440 | 772 | 10,919 | 268 |
| ff5f08c | `twins` | 29 | 33 | 46 | 640 | 587 | 8,835 | 828 |
| ff5f08c | `victims` | 279 | 20 | 139 | 5,168 | 235 | 4,092 | 1,104 |
| 01c876e | `blackout` | 279 | 18 | 330 | 4,443 | 241 | 3,911 | 1,069 |
| 01c876e | `crowds` | 279 | 45 | 1,605 | 10,446 | 603 | 9,708 | 2,508 |
| 01c876e | `forgetting` | 31 | 34 | 7 | 660 | 376 | 9,816 | 380 |
| 01c876e | `lies` | 281 | 23 | 10 | 5,984 | 274 | 4,836 | 676 |
| 01c876e | `misuse` | 29 | 16 | 7 | 300 | 202 | 3,551 | 248 |
| 01c876e | `outsiders` | 27 | 22 | 32 | 380 | 278 | 5,048 | 384 |
| 01c876e | `power` | 27 | 42 | 213 | 807 | 1,395 | 14,629 | 1,165 |
| 01c876e | `storm` | 283 | 36 | 525 | 9,224 | 482 | 7,558 | 2,748 |
| 01c876e | `views` | 279 | 23 | 346 | 5,319 | 356 | 5,786 | 808 |
| dd79eff | `gateways` | 27 | 53 | 287 | 988 | 1,432 | 20,026 | 1,444 |
| dd79eff | `known` | 279 | 36 | 413 | 8,691 | 530 | 7,855 | 1,397 |
| dd79eff | `outsiders` | 27 | 23 | 32 | 400 | 307 | 5,529 | 388 |
| dd79eff | `power` | 27 | 42 | 217 | 804 | 1,218 | 13,915 | 1,145 |
| dd79eff | `views` | 279 | 23 | 346 | 5,319 | 349 | 5,605 | 793 |
| | all | 3,101 | 653 | 5,610 | 77,705 | 12,325 | 180,179 | 21,100 |

`run-lab` ran on 01c876e. `forge` planted 29 forgeries in the record of `hogs`, and the judge caught each. These are not in the counts:

- **`run-devnet`** on 0bfd2df found that a devnet's own checks judged another committee than its chain had drawn, and so failed a sound run. That was gone on dd79eff, where it ran with 60% who corrupt or drain. No put was lost there and no byte was wrong, but the lab's checks failed on deadlines, in 2 of 14 cases of `available`, on a host that lagged by 1.1 s.
- **`power` and `outsiders`** also ran on 0bfd2df, where a builder still signed twice (runtime-4), and members sat out as below.
- **`run-local`** was begun beside `crowds`, overloaded the machine, and was stopped. It has no result. `hour` did not run.
- Trials of the new plays on 2bef8d9 that overloaded the machine, and a `misuse` there in which the checker's own audits filled a narrow link.

## The promises

Cases are verdicts, calls or audits, and slots for B4, B6 and V14. Rows share cases. *Busy* cases missed a deadline in a slot in which the checker,
the node, the builder or the median process was held up for over 400 ms, and count neither way. That was so in most slots of the large plays,
so they say little about deadlines. **"Held" clears no [known issue](../README.md#known-issues)** whose fault was not tried.

| ID | Result | Cases | Broken | Busy | On 2bef8d9 | Why, or how far it was tried |
|---|---|---|---|---|---|---|
| B1 | **violated** | 56,895 | 7 | | violated | verdict-11, custody-1 |
| B2 | **violated** | 79,770 | 101 | 660 | violated | runtime-27, runtime-28 |
| B3 | held | 161,072 | | | violated | |
| B4 | **violated** | 449 | 3 | 8 | violated | verdict-14; one miss in `views` |
| B5 | held | 21,054 | | | held | for at most ten minutes |
| B6 | **violated** | 449 | 3 | 10 | violated | verdict-14, storm-2 |
| B7 | held | 20,963 | | 15 | held | one pair in ten never meets |
| V1 | held | 251,420 | | | held | |
| V2 | held | 251,420 | | | held | |
| V3 | held | 46,811 | | | held | |
| V4 | **violated** | 3,278 | 5 | | violated | verdict-11 |
| V5 | **violated** | 6,508 | 2 | | violated | custody-1 |
| V6 | held | 126 | | | held | pauses, cuts, clocks, and weak floods |
| V7 | held | 88,983 | | | held | |
| V8 | held | 71 | | | held | |
| V9 | held | 25,830 | | 315 | held | |
| V10 | held | 22,049 | | 64 | held | |
| V11 | held | 77,705 | | | held | |
| V12 | held | 77,705 | | | violated | but see runtime-21 |
| V13 | held | 77,686 | | | held | B2 overrides it for an intact log |
| V14 | **violated** | 449 | 3 | 8 | violated | as B4 |
| V15 | held | 2 | | | held | |
| V16 | held | 2,120 | | | held | |
| V17 | held | 5,511 | | | held | |
| V18 | held | 22,049 | | 64 | held | votes only |
| V19 | held | 573 | | | violated | |
| K1 | held | 21,054 | | | held | as B5, with an honest builder |
| K2 | held | 461 | | | held | |
| K3 | held | 956 | | | held | |
| K4 | held | 21,602 | | | held | |
| K5 | **violated** | 6,412 | 5 | | violated | audits that timed out under overload |
| K6 | held | 4,810 | | | held | |
| K7 | held | 15,901 | | | held | |
| K8 | held | 1,960 | | | held | |
| K9 | held | 296 | | | held | |
| K10 | held | 93 | | | held | while its holder lives |
| K11 | held | 144 | | | held | |
| K12 | held | 76 | | | held | |
| K13 | held | 957 | | | held | |
| G1 | held | 8,646 | | | held | |
| G2 | held | 61,864 | | | violated | |
| G3 | **violated** | 155,358 | 3 | | violated | what is left of gateway-5 |
| G4 | held | 159,835 | | | held | |
| G5 | held | 158,803 | | | violated | |
| G6 | held | 1,571 | | | violated | |
| G7 | held | 190,319 | | | violated | puts of up to a thirty-second of a blob |
| G8 | held | 7,273 | | | violated | |
| G9 | held | 1,878 | | | violated | |
| G10 | held | 193,995 | | | held | |
| G11 | held | 395 | | | violated | |
| G12 | held | 4,349 | | | violated | also with a custody of two minutes |
| G13 | held | 43 | | | held | |
| G14 | held | 4 | | | – | |
| G15 | held | 386 | | | held | with a custody of two minutes |
| G16 | held | 10,026 | | | held | |
| G17 | held | 20 | | | – | |
| C1 | held | 168 | | | – | |
| C2 | held | 106,592 | | | held | |
| C3 | held | 62 | | | – | |
| C4 | held | 9 | | | – | |
| C5 | held | 69,503 | | | held | |
| C6 | held | 83,367 | | | violated | |
| O1 | held | 178,859 | | | held | |
| O2 | held | 122 | | | held | |
| O3 | **violated** | 145,633 | 5 | 68 | violated | as K5 |
| O4 | held | 139,221 | | 68 | held | |
| O5 | held | 4 | | | – | not the slow link |
| O6 | held | 178 | | | held | |
| O7 | held | 1 | | | – | one reader |
| O8 | held | 8 | | | violated | |
| O9 | held | 626 | | | held | memory only |
| S1 | held | 1 | | | – | random junk; `lies` adds garbled messages under O1 |
| S2 | held | 2 | | | – | readers' requests |
| S3 | held | 3,101 | | | held | logs only |
| S4 | held | 48 | | | held | |
| S5 | held | 109 | | | held | |
| S6 | held | 3 | | | – | an unlisted gateway |
| L1 | held | 27 | | | held | |
| L2 | held | 408 | | | violated | changed proofs only |
| L3 | not observed | 0 | | | – | the example chain was not run |
| L4 | held | 4 | | | violated | simulated; none of these runs had a break |

## What explains each violation

| Promises | Bug | What the record shows | Control |
|---|---|---|---|
| B1, V4 | [verdict-11](bugs/verdict-11.md) | 5 victims voted "available" of a withheld blob: 4 of 4 while the other honest nodes were down, and 1 of 2 whose noes were dropped. The other was only late. Both faults are outside V4's assumptions, and B1 has none. | No node that ignores silence was fooled, nor one that got its noes. |
| B1, V5 | [custody-1](bugs/custody-1.md) | 2 of 2 sole holders voted `held` and then lost their disks. No later read succeeded. | With its disk, a holder hands the blob on. |
| B2 | [runtime-27](bugs/runtime-27.md) | 59 members were back in time with their logs intact, and recorded nothing. Those that were looked at had lost power, or had no verdict on the slot before. So did 35 with an empty or old disk, of which V13 demands just that. A real reboot changes the boot ID and these cuts do not, so the first figure is too low. | A member that is killed with a verdict on the slot before does decide. |
| B2 | [runtime-28](bugs/runtime-28.md) | 7 members had no verdict by 4 s. Their syncs took about 4 s or more, or became slow within the slot. None voted late. | Six whose syncs had taken 0.2 to 1.8 s for a slot were on time. |
| B4, B6, V14 | [verdict-14](bugs/verdict-14.md) | 60% denied a full blob. 3 of 38 steady members were on time in one run, and 0 of 35 in the other. | All held a small blob. |
| B6 | [storm-2](bugs/storm-2.md) | On 3f06722, 74 of 105 steady validators denied a blob of 16 KB that the chain accepted. On dd79eff that slot held. The README lists it for longer blobs. | |
| B4, V14 | not known | In `views` on 01c876e, with 60% silent, 1 of 43 members heard no noes and still failed. It had waited 400 ms for a processor, just short of *busy*. Several that passed were allowed no noes at all: a network this small has little room. | Its other silent slots held, and so did all on dd79eff. |
| G3 | [gateway-5](bugs/gateway-5.md), in part | On 01c876e, 3 gets ran out their 30 s just after a node in `gateway.nodes` had given wrong addresses. Later gets succeeded, which is all that G16 asks. It did not recur on dd79eff, with another seed. | Gateways with honest lists. |
| K5, O3 | probably the machine | In `crowds`, 5 audits of nodes that were ready got only some of their lines in 5 s. The median process was then waiting for seconds in each slot. The judge excuses no such audit. | Every audit at the end of that run succeeded. |

## What is new in the check

- **Power cuts** shut down an ext4 without a flush: at a verdict, a "yes", a confirmed put and a builder's signature, at random, and everywhere at once.
  The node comes back cut off from its peers, and is audited. As a control, a disk whose syncs do nothing must lose its verdict, and did.
- **Links** have rates and queues, **colluders** forge messages with their own keys, and **a builder** signs two headers.
- **The judge** no longer excuses slow syncs, or a restart that ends in time, from B2. It excuses a failed audit for 24 s after a fault that kept the disk, and a failed get for 16 s.

## What is still not covered

1. **The attacks on links prove little.** Floods, fragments, pulses and loss fooled nobody even on 2bef8d9, which is known to be open to them. On ten cores the
   colluders' copies probably come too late. No link has a delay, since the kernel had no `netem`, and there is no NAT.
2. **Size and time.** No full grid, no more than 283 processes, and no hour of custody. Deadlines at scale are not shown.
3. **Disks.** The folders were in memory, so syncs were fast unless they were slowed. On ext4 any sync commits the journal, so a missing sync of a folder can hide. No failing reads, and no S3.
4. **Colluders stay sound nodes.** One program lies for them all, and in some slots has time for only one victim. No builder spoils lines or lists falsely, and nobody floods the committee.
5. **Other chains and clients.** The example chain (L3), finality of minutes, a kept folder on a new chain, two processes on a key, and clients that hang up or never read.
6. **The last build** had only its rows above. Run `tools/promise-check/run-all hour` on it, with twenty cores.
