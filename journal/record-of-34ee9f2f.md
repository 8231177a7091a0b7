# The promises of 34ee9f2f, by the record

A tester ran the unchanged programs as separate processes on six cores, recorded what clients sent and got, and checked that against all 129 rows.
110 held, 6 broke, 6 could not be judged, and 7 were not exercised. "Held" means only that these runs showed no break. It does not clear a known bug whose trigger they lacked.
All figures are real and scaled down. No run lasted over nine minutes, so none covers a whole hour of custody.

## Method

*Load* is uneven traffic of fresh random payloads: three kinds of put, repeats, gets, proofs, listings, streams and audits, at grid 32, with disks in memory.
Processes were killed, stopped, paused, cut off, wiped and rolled back, and their consensus clients stalled.

| Run | Seed | Slots | Faults | Puts | Gets |
|---|---|---|---|---|---|
| 9 validators, 5 s slots, stakes, changing set, skipped numbers, everything killed once | 412977 | 43 | 81 | 3,588 | 15,743 |
| Wide: 8; 6 s slots, changing set | 730411 | 69 | 70 | 3,416 | 15,347 |
| Wide: 8; 8 s slots, long notice, stakes, changing set, decisions 9 s late | 285113 | 57 | 43 | 1,547 | 12,012 |
| Wide: 8; 4 s slots, changing set, custody of 100 s, archives restored | 903377 | 104 | 96 | 2,147 | 9,843 |
| Wide: 8; default timing, stakes, changing set, everything killed once | 158841 | 27 | 42 | 1,048 | 6,800 |

The wide runs add signers, three relays on anvil, Nitro's calls, OP frames, the command line, changes of keys and copies of live folders. They also fill disks and archives, and kill processes that are cut off or have a full disk.

*Attacks* have 260 validators, 100 seats and full blobs at grid 32. 60% are stopped, and 5% killed. In `silent` and `staked`, views differ. In `fallback`, the network trusts silence, but each node opts out and fetches at most 16 KiB, so that long blobs fail.
One devnet (seed 640921) had 60% liars, and was judged by the lab's own checks.
*Stories* are a builder that signs two headers while nodes are killed, and full blobs at grid 512. *Chain* is the example chain under `run-chain`.

*Plays* are the project's own promise check and judge, on fresh seeds, with about 30 processes, and some with fewer slots than usual: `twins`, `signers`, `power`, `misuse`, `outsiders`, `doubles`, `forgetting`, `stores`, `sources`, `turncoat`, `clocks`, `standby`, `rude`, `stakes`, `hogs`, `timing` and `gateways`. No slot was *busy*.
A *probe* is one call or fault, run once. A *script* is a repeated story with a control.

The rig's checker caught 33 planted forgeries of 33, in five records. They were of 23 kinds: B4, V9, V10, V12, V15, E1, K1, K4, G1, G4, G5, D1, N2, P2, R1, R2, X1, X3, X4, L5, L6, S8 and O9. The plays' judge got none.

## What was set aside

- One archive was restored from a copy that was older than the shortened custody. Its gateway reported 14 slots that it could not mend, and its follower one. Three Nitro recoveries then got "not now", 42 settlement proofs 425, and one repeat was queued anew. Nothing got 404 or wrong bytes.
- The play `gateways` calls O3 broken, because a gateway whose archive it had replaced stayed at 206 and called that archive another one. That is documented for an emptied archive. The play empties some and rolls others back, and does not record which.
- The play `signers` calls two confirmations forgotten. The one that was traced was `pending` at the first question after a restart, and `confirmed` a millisecond later.
- `/health` said that puts are refused for about 24 s after a full archive had room again, while two puts were confirmed.
- One put got 503 while the chain announced no slot.
- One pair of durable puts had reversed offsets, since a commitment names the first copy of its bytes. Their namespace listed them in order, and the checker now goes by that.
- Four nodes of `staked` died of SIGKILL before its first slot, and were started again. The rig recorded no such fault, and the sender is unknown.
- The machine refused to change a running process's limit of open files, so that fault was dropped.

## New finds

1. Puts that get 503 at once use up the quota, and the 429 names a wait that is far too long. bb811bb2 does not do this.
2. A node that is killed just as it writes its verdict loses that slot, although it is back at once.

## Rows

| ID | Result | By | Note |
|---|---|---|---|
| B1 | held | load, plays, chain | The only withholding builder was in the example chain. None had victims. |
| B2 | **broken** | plays, script | Find 2. Also known (runtime-27): no verdict after a long break, a power cut or a lost log, or while cut off. |
| B3 | held | load, plays |  |
| B4 | held | attacks | Scaled down. Every honest member was on time in 18 slots of 18 against silence, the last at 1.56 s, and in 6 of 6 against liars. |
| B5 | held | load, plays |  |
| B6 | **broken** | attacks | Known (storm-2): 105 non-members said `unproven` of an honest blob in `fallback`, whose settings force that. |
| B7 | held | attacks | A tenth of all pairs could not reach each other, and no two of the sampled nodes had the same peers. Single custodians were not audited there. |
| V1 | held | load, plays |  |
| V2 | held | load, plays |  |
| V3 | not judged | attacks | Over 3,000 `counted` verdicts, but only of honest builders' blobs. |
| V4 | not exercised |  | No verdict had this ground. |
| V5 | held | plays |  |
| V6 | not judged | load, plays | No wrong "available", but no node with such a fault faced a withholder with colluders. |
| V7 | held | load, plays |  |
| V8 | held | stories, plays |  |
| V9 | held | load, attacks, plays | No steady member was late, also among 262 processes. The rig's checker allows nothing over the deadline. |
| V10 | held | load, plays |  |
| V11 | held | load, plays |  |
| V12 | held | load, plays |  |
| V13 | held | load, plays |  |
| V14 | held | attacks | Scaled down. Every honest member was on time in 18 slots of 18 against silence, the last at 1.56 s, and in 6 of 6 against liars. |
| V15 | held | attacks | Each of two failed slots was followed by an accepted short blob. Full ones were back in the sixth slot after the attack. The short size was set by hand. |
| V16 | held | attacks | 77 of 77 `unproven` members reported within 0.2 s of the end of the slot or sooner, by a separate count. |
| V17 | held | load, plays | See what was set aside. |
| V18 | held | probe | A node that is cut off. |
| V20 | **broken** | stories, script | Find 2. |
| V21 | **broken** | attacks | Known (storm-2): 105 non-members said `unproven` of an honest blob in `fallback`, whose settings force that. |
| V19 | held | load, plays |  |
| U1 | held | load, plays |  |
| U2 | held | load |  |
| E1 | held | stories | Both offences, fetched again after kills: 232 cases. The limits of 1,024 and 32 were not reached. |
| E2 | held | stories, load | 620 true, altered and misplaced pieces of evidence, checked by nodes and not offline. |
| W1 | held | load, attacks | Stakes of 1 to 3 under attack, and of 1 to 100 under load. No splitting. |
| W2 | held | plays |  |
| T1 | held | load, plays | Slots of 4, 5, 6, 8 and 12 s, and deadlines of 2, 3 and 4 s, with small blobs. |
| T2 | held | probe | Custody and `member_down_mbit`. Not timing, where health-5 is known. |
| Y1 | held | load |  |
| Y2 | held | load | 22 changes of key. The old key was not tried. |
| Y3 | held | plays |  |
| K1 | held | load, plays |  |
| K2 | held | plays |  |
| K3 | held | load, plays |  |
| K4 | held | load, plays |  |
| K5 | held | load, plays |  |
| K6 | held | load, plays |  |
| K8 | held | load, plays |  |
| K9 | held | load, plays |  |
| K10 | not judged | plays | Held blobs could be read, but no play had a sole holder. |
| K11 | held | load, plays |  |
| K12 | held | load |  |
| K13 | held | load, plays |  |
| K14 | not judged | attacks | Four `handover` events, whose nodes were not killed. |
| C1 | held | plays |  |
| C2 | held | load, plays |  |
| C3 | held | plays |  |
| C4 | held | load, plays |  |
| C5 | held | load, plays |  |
| C6 | held | load, plays |  |
| G1 | held | load, plays |  |
| G2 | held | load, plays |  |
| G3 | held | load, plays |  |
| G4 | held | load, plays |  |
| G5 | held | load, plays |  |
| G6 | held | load, plays |  |
| G7 | held | load, plays |  |
| G8 | held | load, plays | See what was set aside. |
| G9 | held | load, plays |  |
| G10 | **broken** | script, plays | Find 1: `Retry-After` was 520 s where 3 s were enough. |
| G11 | held | load, plays |  |
| G12 | held | load, plays | Damage within custody was mended, and older damage reported. |
| G13 | held | probe, plays | See what was set aside. |
| G14 | held | plays |  |
| G15 | held | load, plays |  |
| G16 | held | load, plays |  |
| G17 | **broken** | script, plays | Find 1. No quota was overdrawn. |
| G18 | held | load, plays |  |
| G19 | held | load, plays | Light overload. |
| G20 | held | load, plays |  |
| D1 | held | load |  |
| D2 | held | load | No run was long enough for a put to time out. |
| D3 | held | load |  |
| D4 | held | load |  |
| N1 | held | load |  |
| N2 | held | load |  |
| N3 | held | load | The proof's table was compared with the blob's. Its paths were not verified. |
| N4 | held | load |  |
| P1 | held | load | An imitated batcher, which fails over by health. |
| P2 | held | load | Only the limit under a Keccak commitment. |
| P3 | held | load |  |
| R1 | held | load | An imitated Nitro, on anvil. See what was set aside. |
| R2 | held | load | An imitated Nitro, on anvil. See what was set aside. |
| R3 | held | load |  |
| X1 | held | load |  |
| X2 | not exercised |  | No certificate with too few signers was sent. |
| X3 | held | load, plays |  |
| X4 | held | load | Relays were killed and paused. In the three wide runs without restored archives, every sampled put was settled. |
| X5 | held | load | See what was set aside. |
| L1 | held | plays |  |
| L2 | held | plays |  |
| L3 | held | chain | 32 blocks under 32 faults, 9 of them lost disks. Six withheld blobs were refused. `tests/real-chain-staked` showed slashing and failover. |
| L4 | not judged | devnet | One run, which exited with 0. Its records were not recounted. |
| L5 | held | load | The command line only. |
| L6 | held | load | The command line only. |
| L7 | not judged | probe | `get --slot` failed for an undecided slot, but that had no blob yet either. |
| S1 | held | plays | One case. |
| S2 | held | plays |  |
| S3 | held | load, plays |  |
| S4 | held | plays |  |
| S5 | not exercised |  | The play `lies` was not run. |
| S6 | held | plays |  |
| S7 | held | probe | Refusals at the start only. |
| S8 | held | load | API and network keys, without systemd or TLS. |
| O1 | held | load, plays |  |
| K7 | held | load, plays |  |
| O2 | held | load, plays |  |
| O3 | held | load, plays, probe | See what was set aside. |
| O4 | held | load, plays |  |
| O5 | held | plays |  |
| O6 | held | plays |  |
| O7 | held | plays | One case. |
| O8 | not exercised |  | No address changed. |
| O9 | held | stories | Full 32 MiB blobs among three validators, with 60 s of custody. Each slot kept to a 300th of the last row, read as 10.5 GB, plus its held blob. Other rows were not measured. |
| O10 | not exercised |  | Only `--version`, which gives the commit. |
| O11 | held | probe | Only its status for a node that is cut off. |
| O12 | held | probe | Only the count of verdicts. No alerts. |
| O13 | held | load | Empty folders and old copies. |
| O14 | held | load, plays | Four archives were restored under load. No lost put got 404. |
| O15 | not exercised |  |  |
| O16 | not exercised |  |  |
