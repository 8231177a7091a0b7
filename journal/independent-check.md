# An independent check of the promises

## The problem

The lab's checks were written with knowledge of the code, and they read what nodes say of themselves.
[tools/promise-check](../tools/promise-check) is written from the README, `docs/`, `spec/` and `--help`. It runs `larkspurd` as an
operator would, is that network's chain and rollups while it fails, and records every call and answer. A judge then holds the
record against each promise. The system's code was read only afterwards, to explain what had been seen.

**In an hour on three machines, under load, power cuts and partitions, no verdict changed, no "available" was false, and no confirmed
payload was lost.** Three defects were found and fixed: a panic, a hog that crowded out other clients, and rows that came late after a partition.
Two misses remain. A member that has just restarted can say "unavailable" of a good blob, which broke promise 4 in one slot of 244. And
beside a hog and a sender of whole blobs, 2 to 3% of modest puts are refused.

## What is promised

| Line | The promise | Where | Seen through |
|---|---|---|---|
| 1a | "Available" only with every sample there | README 1 | each verdict's own list of missing samples |
| 1b | Whatever anybody called "available" can be read whole, and is always the same | README 1 | `get --slot`; builders that are killed while they seed |
| 2a | A steady member has a verdict by 4 s | README 2 | when the chain hears it |
| 2b | No vote leaves after 4 s | promises.md | the same |
| 3a | A verdict that was told or voted is on disk | README 3 | each life of a node is asked for all its verdicts |
| 3b | A verdict never changes | README 3 | the same, also with emptied and old disks |
| 3c | No slot is decided that was announced before the join | chain-interface.md | joins and events |
| 3d | Only members vote, and votes verify | spec/chain.md | the checker's own BLAKE3 and Ed25519 |
| 4a | With an honest builder and 5% down, 99% of the committee say "available" on time | README 4 | votes, by slot and in all |
| 4b | So do 99% of all steady validators | a goal, and no promise | their verdicts |
| 5a | A blob is served for the hour | README 5 | reads at 6 s and at 59:54, and with the builder gone |
| 5b | Any part of it is read from the custodians alone, never wrongly | promises.md | `get --range`, against what was put |
| 5c | Lost or damaged files come back (taken as within 60 s), and only then is the node ready | operating.md | hashes of its files |
| 5d | Each validator has its row and columns before the next slot (60 s after a fault) | promises.md | its folder |
| 5e | Files are deleted after the hour (taken as within 60 s) | architecture.md | its folder |
| 5f | *Each* custodian serves its whole row and columns for the hour, one that has left the set too | README 5, spec/reading.md | the checker's own UDP reader, up to the header that the chain accepted |
| G1 | A confirmed put is in an accepted blob, where its commitment says | gateway.md | the blobs' tables |
| G2 | Any gateway gives it for an hour, and any on its archive for good | gateway.md | a last get of everything from everywhere |
| G3 | A get gives the right bytes, and none for what was never put | gateway.md | gets |
| G4, G10 | 404 is never said of a confirmed payload, and is said of what was never put | gateway.md | gets, from the instant of confirmation |
| G5 | Commitments, statuses and API keys are as documented | gateway.md | every call, and wrong ones |
| G6 | A put takes 16 s when all is well, and is offered for at most 64 s | gateway.md | puts |
| G7 | A busy key gets no modest one refused, and the largest payload is not starved | gateway.md | three modest senders, a hog, and a sender of whole blobs |
| G7b | Nor does a modest put lapse while the hog gets more than an equal share | gateway.md | the same |
| G8 | A gateway that owes a payload gives it, but for 15 s after a fault | gateway.md | gets |
| G9 | A confirmed put has a proof, which fails with one bit changed | spec/rollups.md | `verify`, and the example in Python |
| C | The chain interface takes and refuses what it says | chain-interface.md | every call, and wrong ones |
| H | `/health` is 206 before the join, and 200 with no lost slots in peace | operating.md | a probe every second or two |
| O | No process ends by itself, SIGTERM is clean, and a second process or an unknown key is refused | operating.md | probes |
| L | Among liars, and under a builder that withholds, picks victims or spoils the code, the lab's checks pass | README 1, 4 | `run-devnet` |
| K | The checker ran to the end, and announced slots in time | | the record |

Lines 4b, 5f and G7b are new in this check. `forge` plants 48 forgeries in a record, one at a time, to show that the judge can fail.

**Not checked here.** That draws are secret and uniform, and the 1e-9. `larkspurd` has no malicious mode, so promises 1 and 4 among
colluders rest on line L, which is the lab's word, and on [the independent attack](independent-attack.md). Also left out: the cap on bandwidth,
`on_denial = "download"`, wrong clocks, slow or full disks, quotas, TLS, S3 and the browser page.

## The hour, on three machines (real, scaled down)

One run of 69 minutes at 0c2f693, on three virtual machines of 8 cores with an MTU of 1,500. It had 272 validators, of which four were
replaced, a committee of 100, blobs of 128 KiB, two builders and four gateways. The clients offered more than the blobs could hold.

- Every 32 slots, 12 nodes each were killed, frozen, stopped, wiped, given an old disk or damaged, and then 40% were killed for 14 s.
  Gateways and builders were hit too. That makes 1,891 faults.
- Power was cut four times, within a slot's first second, which drops what was not synced: twice on the host with 5% of the validators,
  once on the one with 54%, and once on all three. In all, 31 nodes came back with empty disks.
- The 5% were partitioned for 32 s, and the 54% for 26 s.

| What was asked | Result |
|---|---|
| 89,870 verdicts, asked for again after restarts, and 33,044 votes | None changed, was forgotten on a disk that was kept, or had a missing sample. No steady member was late. |
| 5,029 confirmed puts, 61,666 gets, 2,546 proofs | No wrong byte or wrong 404. With the builder gone, all 19,382 last gets that were owed succeeded. |
| The 38 blobs that reached 59:54, with 674 payloads | All were read from the custodians, unchanged. |
| 1,824 audits of single custodians, from 59:53 | 1,792 served every cell. The other 32 had been hit within the last minute. No cell was wrong. |
| 401 nodes with lost or damaged files | All were ready and whole within 19 s. |
| The steady committee, in the 244 slots to which promise 4 applies | 23,923 of 23,925 on time. Heard at p50 283 ms, p99 632 ms, and 3,480 ms at most. |

`forge` caught all 48 forgeries in this record. Six lines were violated, and all others held.

| Line | Offences | Why | Now |
|---|---|---|---|
| 4a | One slot had 98 of 100. | Both members had started 14 s before it, among the 40%. They logged their peers 1.4 s after the announcement, and a roll call counts only those known by then. They said "unavailable". | Safe. They now [abstain](abstaining.md). |
| 5d | 5 of 27,576 | Nodes that were cut off between their columns and their row got the row 83 to 119 s after the heal, and were "ready" meanwhile. The waits between attempts were 2, 14 and 98 s. | Fixed in 30f09b9 |
| 5e | 1,272 of 3,480 | The store spares the newest 302 slots *on disk*, so each slot with no blob keeps an old one longer: up to 34 slots here. | Harmless. operating.md now says so, and the line stays. |
| G7, G7b | 65 of 3,273 modest puts were refused at once, and 2 lapsed. | Probably because a whole blob puts its gateway in debt, and its modest keys wait with it, as in [simulation](overload.md). | **Open** |
| G8 | 1 of 55,195 | A 503, from a gateway that heard the chain's decision 0.3 s after the get. | As gateway.md allows. The line stays. |

### After the last fix

Five fixes followed 0c2f693, so one round of eight minutes was run at 52e69f7 on the same machines, with a custody of 240 s.
**The final code has not had the whole hour.** The 5% were partitioned as before, and then all three hosts lost power, and 13 disks were emptied.

It had 491 confirmed puts and 10,343 verdicts, and **lines 1a to 5f all held**. Four nodes were again cut off without their row, and this
time had it when their disks were next read, 71 s after the heal. G7 failed for 10 of 346 puts. G8 failed for 4 of 5,114 gets, all 0.2 s
before their gateway heard the decision. `forge` caught all 48.

## The other runs (real, scaled down)

All shared one machine with other work. Four cores are too few for 281 processes, so late announcements (line K) there are no surprise.

| Commit | Run | Cores | Puts confirmed | Violated |
|---|---|---|---|---|
| 75a6891 | `run-local`, stopped after three minutes | 4 | | O, and 2a and 5d with it: the panic below |
| 75a6891 | 41 minutes in three network namespaces, with hosts killed and partitioned | 4 | 2,415 | O (22 exits), 2a, 2b, 4a, 4b, 5e, G7, G7b, G8, C, H, K |
| 99a6353 | The same, stopped after six minutes | 4 | 357 | G7b, K |
| e404b25 | `run-local` | 4 | 538 | G7, K |
| ae12736 | `run-devnet`, with 30% liars | 16 | 206 | nothing; 100% on time, committee p99 802 ms |
| ae12736 | `run-devnet spoilers.toml`, with 60% malicious | 16 | 176 | nothing; 100% on time, committee p99 2,414 ms |

The rehearsals at 75a6891 found two defects, both fixed before the hour.

- **A node panicked if it knew no peer when a slot was announced,** on 0/0 in the roll call's rule. That follows a restart early in a slot,
  because discovery is idle until the deadline. Of 13 nodes that came back together 12 died, and some twice more. The lab's nodes are given their views.
- **A hog crowded out the modest keys of its gateway:** 138 of about 740 small puts lapsed after 64 s. Under lasting overload all the
  hog's puts aged into being urgent, and urgency beat fairness. Line G7 had looked only for refusals, so G7b was added.

Line H failed there through the checker. It sent a restarted node its old decisions so slowly that the node gave up slots that had
never had a blob, and reported them in `lost_slots`. It now sends those decisions first. So read `lost_slots` together with `decision_gaps`.

**`spoilers.toml` was not a defect.** An earlier run on 8 overloaded cores had 90.7% of the committee on time, and about 2 MB of repair from each
node. The repair is the scenario's own attack: 0.8 to 1.6 MB with `drains`, and at most 1 kB without (simulated). The simulator's p99 is 2,406 ms.

## After the verdict became a crate (real, scaled down)

Somebody who wrote none of the code ran `run-local` once at 7005b43, on 16 cores that other tests shared (a load of up to 164). The checker
needed no mending. It had 40 slots, 190 faults, 10,639 verdicts, 3,934 votes, 554 confirmed puts and 7,186 gets, and `forge` caught all 48 forgeries.

**Only G7 was violated:** 7 of 355 modest puts were refused at once beside the hog. That is the open miss above, and the 2% that gateway.md admits. Line L was not
observable, and all others held. In the 30 slots to which promise 4 applies, the last "available" vote was heard by 1.00 s.

The judge has no line for grounds, abstaining, confirmation or the ledger. So a copy of the checker also recorded `confirmation` events and the
`abstaining` field, and asked up to eight nodes in each slot to confirm, some of them just before a fault. These were judged apart, with no forgeries.

| The promise | Result |
|---|---|
| Every "available" names a ground, and neither ground nor reason ever changes | Held in all 34,836 answers. 8,596 verdicts were `counted`, 335 `silence` (in the three slots with 40% killed) and 38 `held`. |
| A member with a thin view casts no vote, and a node that abstains is not ready | 8 of 8, and 2,291 of 2,291. No member voted "unavailable" on an accepted blob, so the earlier miss of 4a did not return. |
| A member that passed by silence confirms before the slot ends | 29 of 29 |
| "Confirmed" names the accepted header | 274 of 274, and none in a slot with no blob |
| Any node confirms when asked, and still says so later | 155 of 155, and 375 of 375, of which 32 came after a restart. With no blob, "unconfirmed" came after 24 s, or not as an event if the node was restarted. |
| Each archive's ledger has the chain's decision for every slot | 120 of 120 records in three archives. No gateway reported a gap, damage or an unsure slot. |

**Not observable in this run:** anything among colluders, and so whether `silence` or a confirmation resists a builder that picks victims. Nor were
false denial and the small blobs that follow it, `silence = "ignore"`, full blobs, the real hour, partitions, power cuts, wrong clocks,
`begin-ledger`, and damage to an archive.

## Earlier checks

The checker was rewritten for the present protocol. At ebd147d, one round on three machines (397 puts, 5,720 gets, about 31,000 verdicts)
broke no promise of safety. Nothing more of that run was kept.

Five checks were made of the first protocol, with a checker that seated a few *witnesses* in a devnet. Their full tables are in this file at 75a6891.
All runs were real and scaled down. **In none did a verdict change, was an "available" false, or was a confirmed payload lost.**

| Commit | Where | What broke | What came of it |
|---|---|---|---|
| c67ff48 to b3a8671 | one machine, five runs | Promise 4, in a slot where 8% return from a partition. A new gateway said 503 for 34 s. | Ten nodes of one band [asked only each other](mending.md#those-who-come-back-in-a-crowd). Both were fixed. |
| b3a8671 | 42 machines, 1,250 nodes | 15 wrong 404s, from gateways whose clocks were 10 s slow or had been stepped. Two verdicts were heard late. | A 404 now rests on the chain's decisions. |
| 6d5fd32 | 32 machines, two runs | With full blobs only 61.9% and 87.9% of the committee were on time: the roll call congested the hosts. | At bf58297, with a bound on what a committee asks of one peer, 100% were (p99 1,853 ms; one run, on other machines). |
| 6d5fd32, bf58297 | one overloaded machine, five runs | Deadlines, with 6 to 97.6% on time | nothing |
| c9ae0be | one machine, a whole hour | Promise 5 held. One slot in 313 missed. Votes left after 4 s: 105 of 8,171 in the older records. | The clock is read again as a vote is handed out (734971a). |
| 7015f94 | 12 machines | The largest payload was starved. Colluders who answered late could feign a jam (simulated). | The [queue](overload.md) was redone, and jams are gone. |
| 8ed3de0 | one machine | nothing | |

**The judge itself was wrong.** When it was first given forged records it missed 14 of 24, among them all seven for the hour of custody.
That is why `forge` exists, and why `tests/promise-judge` runs it.

### Malicious nodes that do not sync

Since 1a1cf76 a devnet's malicious nodes skip the real sync. **No test became less strict, but timings became easier.**

- In a traced slot, each of 16 honest nodes made eight syncs, and each of 16 malicious ones none. Faults strike only honest
  nodes, and only their disks are checked. No devnet that `./test` starts has a malicious node.
- A real power cut could have lost the adversary its files. In run 3 above, all 751 malicious nodes were sending again after
  both cuts of all hosts.
- Honest nodes now share their host's disk with fewer syncs, 60% fewer in `hostile-liar`, and a malicious node that behaves
  says "yes" one sync sooner. A node with a disk of its own would have the first anyway. Neither was measured by itself.

Only [a-cheap-node.md](a-cheap-node.md) had said so, while performance.md set a version with this change beside one without it.
That page, scenarios/README.md and the journals of the devnet and of the real machines now say it. No simulated figure is touched.
