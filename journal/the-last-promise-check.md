# The last promise check

An independent check recorded what clients sent and got back while nodes failed under load, and held the record against [the list](../tools/promise-check/storm/promises.md).
It ran once before the last fixes, and once on the final programs. All figures are **real and scaled down**, unless they are marked: one machine, a grid of 16 or 32 in the plays, and
programs without link-time optimisation. A known issue counts as a broken promise. No play was repeated to get a better result, and no judge was changed.

## On the final programs

These ran on **ed0ae3d2**, up to five at once on ten cores, with folders in memory. Other work had the machine's load at about 260, so **this run shows little about deadlines at scale.**
A fault counts once for each process that it struck. A slot is *busy* if the machine held the checker, the builder or the median process up for over 400 ms, and a deadline that is missed there counts neither way.

| Play | Seed | Processes | Slots | Busy | Faults | Broken |
|---|---|---|---|---|---|---|
| `defaults` | 13101 | 279 | 34 | 30 | 413 | B2 (1), B6 (3) |
| `victims` | 13102 | 279 | 20 | 20 | 163 |  |
| `blackout` | 13103 | 279 | 17 | 16 | 330 | B2 (6) |
| `queues` | 13201 | 27 | 43 | 6 | 84 |  |
| `sources` | 13202 | 28 | 26 | 4 | 18 |  |
| `power` | 13301 | 27 | 43 | 13 | 213 | B2 (6) |
| `signers` | 13302 | 27 | 29 | 0 | 89 | B2 (5) |
| `doubles` | 13401 | 36 | 29 | 4 | 59 | B2 (2) |
| `misuse` | 13402 | 29 | 15 | 0 | 7 |  |
| `outsiders` | 13403 | 27 | 24 | 0 | 32 |  |
| `hogs` | 13501 | 27 | 23 | 13 | 3 |  |
| `stakes` | 13502 | 27 | 27 | 7 | 86 | B2 (2), V22 (2) |
| `standby` | 13503 | 27 | 26 | 0 | 11 |  |

| Result | Rows | Which |
|---|---|---|
| **Broken** | 3 | B2, B6, V22 |
| Held | 78 | B1, B3, B4, B5, V1, V2, V3, V5, V6, V7, V10, V11, V12, V13, V14, V17, V18, V19, V20, V21, K1, K2, K3, K4, K5, K6, K7, K8, K10, K11, K13, G1, G2, G3, G4, G5, G6, G7, G8, G9, G10, G11, G12, G14, G15, G16, G17, G18, G19, D1, D2, D3, D4, D5, N1, N2, E1, E2, C1, C2, C3, C4, C5, C6, C7, O1, O2, O5, O6, O7, O9, S1, S2, S3, S4, S6, L1, L2 |
| Held, but for misses in busy slots | 4 | V9 (19 of 8,622), V16 (3 of 20), O3 (1,079 of 52,040), O4 (1,079 of 50,110) |
| Not exercised by these plays | 21 | B7, V4, V8, V15, K9, K12, G13, G20, G21, G22, G23, E3, C8, C9, O8, O10, O11, S5, L3, L4, L5 |

| The five promises | Cases | Broken | Busy |
|---|---|---|---|
| B1 | 18,030 | 0 | 0 |
| B2 | 25,783 | 22 | 18 |
| B3 | 50,887 | 0 | 0 |
| B4 | 265 | 0 | 0 |
| B5 | 8,177 | 0 | 0 |

**All that broke is a known issue.** B2 and V22 broke by [runtime-27](bugs/runtime-27.md): three members had lost their log, 13 had been away for over 7.5 s, and five were joined after a power cut when the slot was already announced.
One more had a sync of 5 s ([runtime-28](bugs/runtime-28.md)). B6 broke by [storm-2](bugs/storm-2.md). No key had two verdicts in `doubles`, the play that had found [runtime-53](bugs/runtime-53.md).

Five of [the scripts below](#each-fix-tried-as-a-user-would) ran again on these programs. G20, G22, C8, C9, O10, O11 and L5 held there, and **G21 is still broken** ([outside-8](bugs/outside-8.md)).
One sound frame got 503 beside one that was too long. That is [the rule for frames](order-of-puts.md#what-a-failure-means-for-later-puts), as a second script showed on both builds.

B5 was not held for a whole hour on these programs, and no play here trusts silence but `victims`. `finality` did not run, so G7 would still break by [gateway-47](bugs/gateway-47.md).
**Nothing on either build exercised B7, V4, V15, O8, S5, E3, L3 or L4,** and `known`, `storm`, `crowds`, `links`, `views`, `lies`, `detours`, `stalls`, `batches` and `upgrade` did not run at all.
In `blackout` the harness once failed to unmount a disk, so that power cut may have been incomplete.

## Before the last fixes

These ran on 752f4551, except seeds 12101 and 12103, which ran on 327f96d8. Up to six ran at once on eight cores that had other work too. The folders were in memory, except those of seeds 12001 and 12002.

| Play | Seed | Processes | Slots | Busy | Faults | Broken |
|---|---|---|---|---|---|---|
| `hour` | 12001 | 55 | 328 | 4 | 1,082 | B2 (25) |
| `queues` | 12002 | 27 | 46 | 3 | 84 |  |
| `backlog` | 12003 | 27 | 23 | 3 | 11 |  |
| `lapses` | 12004 | 27 | 35 | 0 | 7 |  |
| `gateways` | 12005 | 27 | 54 | 2 | 246 | B2 (5) |
| `homes` | 12006 | 27 | 39 | 0 | 99 | B2 (2) |
| `stakes` | 12011 | 27 | 28 | 1 | 80 | B2 (1), V22 (1) |
| `timing` | 12012 | 27 | 55 | 4 | 146 | B2 (3), V22 (3) |
| `sources` | 12013 | 28 | 30 | 0 | 17 |  |
| `signers` | 12014 | 27 | 31 | 1 | 103 | B2 (1) |
| `standby` | 12015 | 27 | 26 | 0 | 15 |  |
| `misuse` | 12016 | 29 | 15 | 0 | 7 |  |
| `hogs` | 12017 | 27 | 23 | 0 | 3 |  |
| `clocks` | 12018 | 27 | 23 | 0 | 25 |  |
| `rude` | 12019 | 27 | 24 | 0 | 27 |  |
| `offline` | 12020 | 55 | 23 | 0 | 23 |  |
| `power` | 12031 | 27 | 42 | 3 | 213 |  |
| `stores` | 12032 | 27 | 43 | 1 | 97 |  |
| `finality` | 12033 | 27 | 39 | 0 | 112 | B2 (4), G7 (30) |
| `doubles` | 12034 | 36 | 26 | 1 | 58 | B2 (1), B3 (4) |
| `twins` | 12035 | 29 | 32 | 0 | 46 |  |
| `outsiders` | 12036 | 27 | 21 | 0 | 32 |  |
| `forgetting` | 12037 | 31 | 23 | 0 | 7 |  |
| `turncoat` | 12038 | 29 | 16 | 0 | 3 |  |
| `steps` | 12039 | 47 | 7 | 0 | 237 |  |
| `queues` | 12101 | 27 | 34 | 0 | 78 | B2 (1) |
| `hogs` | 12103 | 27 | 22 | 0 | 3 |  |

| Row | Why it broke |
|---|---|
| B2, V22 | [runtime-27](bugs/runtime-27.md): 31 members had lost their log, and four had been away for over 7.5 s. Five had restarted, and a wrong clock or a stopped client held their join up until 6.1 s before the slot or later. Three had syncs of 2.9 s or more ([runtime-28](bugs/runtime-28.md)). |
| B3, V12 | In three slots a second process on the key was cut off ([runtime-21](bugs/runtime-21.md)). In the fourth it was not, and had just found the first. **That was new:** [runtime-53](bugs/runtime-53.md), which has been fixed. |
| G7 | [gateway-47](bugs/gateway-47.md). All 30 gets were at gateways whose clients do not tell their finality. |

`hour` ran for 68 minutes. In the last seconds of their hour, 34 of 34 blobs were read whole, and 269 of 272 audits found all of a custodian's lines. The other three custodians were losing packets or partitioned.

### Durable puts under kills

Twenty batchers put into five gateways, and 36 followers read three namespaces. The judge takes the truth from the accepted blobs, and its rules are rows D1 to D5, N1 and N2, which we compared with [the guide](../docs/gateway.md#durable-puts).

| Play, seed | Load taken | Gateways killed | Power cuts | Builders killed | Puts with a 202 | Published | Failed | Lost, twice or out of order |
|---|---|---|---|---|---|---|---|---|
| `queues`, 12002 | 90% | 45 | 27 | 9 | 2,713 | 2,713 | 0 | 0 |
| `queues`, 12101 | 88% | 41 | 27 | 7 | 2,652 | 2,652 | 0 | 0 |
| `backlog`, 12003 | 893% | 5 | 0 | 3 | 1,868 | 1,868 | 0 | 0 |
| `lapses`, 12004 | 6% | 3 | 0 | 1 | 190 | 137 | 53 | 0 |
| `queues`, 13201, on the final programs | 88% | 46 | 24 | 11 | 2,710 | 2,710 | 0 | 0 |

**Every put that got a 202 was published or reported as failed, and every stream had each payload once and in order.** No failed put was in a blob.

On 327f96d8, whose offers carry tickets, 437 more puts in eight lines filled eight blobs, beside ordinary puts, with two builders in turn and seven kills. All were published once and in order. So were 463 with a builder and a gateway of 752f4551 among them.

### Each fix, tried as a user would

These were one-off scripts on 752f4551, with two to four validators. They are not in the repository. Those of quotas, sources and overload by puts ran again on a working copy with the gateway's last changes, and held.

| Fix | What was tried | Result |
|---|---|---|
| Quotas count small puts | 100 puts of 200 bytes at once against 256 KiB: ordinary, durable and abandoned, and again after SIGKILL and SIGHUP. An archived payload into 40 namespaces. | Held. Exactly 32 were taken each time, and each new namespace was charged. |
| [gateway-86](bugs/gateway-86.md), on the later build | 16 puts that got 503 and were published, and their repeats | Held. Each was charged once. |
| No keys, behind a proxy (G21) | Six routes through six settings of nginx | **Broken** by three settings: [outside-8](bugs/outside-8.md), which is open. |
| [gateway-81](bugs/gateway-81.md) | Seven followers after custody had ended. Each one's source changed the signature, the signer or any byte, cut or padded the part, gave another slot's, or had none. | Held. With the liar alone all 189 calls got 503. With an honest source too, and then with none, all payloads were right and all 126 proofs verified. |
| Overload by puts (G23) | 200 bytes from eight uneven keys, at 150, 400 and 1,231 a second, where blobs take 171 | Held: 151, 171 and 171 a second. Refusals had a p99 of 1.5 s, and a quiet key lost none. **The gateway took 542 MB,** which misses its target. On the later build, at 1,427 a second, it confirmed 155 and **took 515 MB**. We had aimed at 1,700. |
| Overload by gets (G23) | 150 payloads of 500 kB from another archive, skewed, at 100, 400 and 927 a second | Held: 92, 119 and 122 a second. Refusals had a p99 of 0.7 s, though a few came after 30 s. A quiet key had all its gets within 4.6 s. |
| Unsafe defaults (O11) | `verify` without a header; keys in the clear on four kinds of address; a folder in use, also through a link; trusted silence without `randomness_lead_s` | Held. Each ended with status 2 and said what to change. |
| A store that ignores `If-None-Match` (G22) | From the start; down at the start; refusing overwrites during the test | Held. The gateway ended, or refused puts and said 206, and wrote no record. A store that turns bad under a running gateway is not noticed. |
| 404s | A queued put, ordinary or durable; a new gateway and a payload of a minute ago | Held. Each gave the payload. |
| The OP Stack (G18, G20) | Six puts 200 ms apart; frames and Keccak inputs at their limits and a byte over; repeats at a restarted gateway | Held |
| [runtime-48](bugs/runtime-48.md) | A member killed at ten moments from 0.02 to 2.5 s | Held. It voted after each restart, and never changed its verdict. |
| [custody-53](bugs/custody-53.md) | A confirmed blob spoilt while its node was down, which was then cut off | Held. It was `pending` until the link was back. |
| Surroundings (O10) | The earlier scripts for nginx, SIGHUP, secret volumes, PCP, UPnP, boot records, narrow links and S3. SIGHUP with a broken file. A new network key. | Held. A gateway that no builder lists says 206 only after its first put. The script that needs Go was not run. |
| C8, C9, L5 | The chain's own blob and payload; evidence of two headers, with each of its 297 bytes changed; the command line beside a liar and a killed gateway | Held |

## The list

We held the list against the rewritten manual. It gained ten rows for promises that it lacked: G20 to G23, E3, C8, C9, O10, O11 and L5. No play judges those, and E3 was not tried at all.

G17 said that a put which ends in 503 is free. Since gateway-86 it must also be unpublished, so that no key can take the others' room without limit. No other row was weakened. The manual no longer has the figures of K5, K10 and G11, or O9's bounds. It says 7.5 s where V9 says 8 s, and adds the read to G7's 16 s. The list still counts as it is.

## The check before this one

It ran only `defaults`, `power`, `backlog`, `stakes` and `sources`, on 58c59b4d with seeds 9901 to 9905, on busy cores, and left no entry. Of 96 rows, 62 held, 31 were not exercised, and three broke.
B2 broke 13 times, which it put down to runtime-27 and runtime-28. V22 broke too, and so did B6, which it put down to [storm-2](bugs/storm-2.md).
It did not explain two misses of B6, nor 1,201 answers of "restoring custody" in busy slots. Its records are gone.

Both recurred in `defaults` on the final programs, and that record explains them. That they had the same causes before is an inference.

- **"Restoring custody" was the right answer, and the judge is wrong.** All 1,079 came in one slot, from the 163 colluders, and named a backlog of one slot. The play makes false deniers by a firewall that keeps a blob from them,
  so they did lack its lines. O3's judge does not count that as a fault, and on idle cores would call it a broken promise. No honest node gave that answer in peace. The judge is unchanged.
- **The misses of B6 are [storm-2](bugs/storm-2.md), and not the machine.** The judge called three slots busy, two of them under false denial. Nodes outside the committee said `unproven` there just as in the three slots that it called broken.
  The play lets them hold only 16 kB, and the blobs had over 80. In those six slots, the only ones that held the blob were among the four nodes that may hold more.
