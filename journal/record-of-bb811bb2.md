# The promises of bb811bb2, by the record

A tester ran the unchanged programs as separate processes on six cores, recorded what clients sent and got, and checked that against all 129 rows.
104 held, 17 broke, 4 could not be judged, and 4 were not exercised. "Held" means only that these runs showed no break. It does not clear a known bug whose trigger they lacked.

## Method

*Load* is uneven traffic of fresh random payloads: three kinds of put, repeats, gets, proofs, listings, streams and audits, at grid 32.
Processes were killed, stopped, paused, cut off, wiped and rolled back, and their consensus clients stalled.

| Run | Seed | Slots | Faults | Puts | Gets |
|---|---|---|---|---|---|
| 9 validators, 5 s slots, stakes, changing set, skipped numbers, everything killed once | 771203 | 63 | 104 | 3,209 | 17,715 |
| 8; 6 s slots, long notice, late decisions, custody of 120 s, an archive rolled back | 553019 | 91 | 76 | 2,348 | 16,669 |
| Wide: 8; 6 s slots, changing set | 880417 | 78 | 72 | 2,008 | 9,938 |
| Wide: 8; default timing, stakes, changing set | 990233 | 63 | 86 | 1,708 | 8,515 |
| Wide: 8; 4 s slots, stakes, decisions 9 s late | 661907 | 148 | 181 | 3,739 | 16,314 |

The wide runs add signers, two relays on anvil, Nitro's calls, OP frames, the command line, changes of keys and a rolling restart.
They also copied 61 folders and archives slowly while their processes ran, and restored them.

The checker caught eight planted forgeries of eight. On a wide record it missed one, because it excuses a status of 404 once any archive has been restored. Those statuses were counted separately, under D1.
The checks that were added for the wide runs got no forgeries.

*Plays* are the project's own promise check and judge, on fresh seeds: `misuse`, `outsiders`, `twins`, `doubles`, `stores`, `upgrade`, `power`, `stakes`, `forgetting` and `signers` with about 30 processes,
and `defaults`, `views`, `lies` (twice) and `victims` with about 280. Six cores are too few for the latter, so the judge called most of their slots *busy*.

A *probe* is one call or fault, run once. A *script* is a repeated story with a control. *systemd* is systemd 252 with the project's unit, in a container.

## What was set aside

- The play `known` was discarded, since its nodes waited up to 10 s of a slot for a processor. It trusts silence, and **two nodes said "available" by `silence` of a blob that could not be read.** One node called a slot lost.
  Such delays are outside V4's assumption of 400 ms. It was not run again on enough cores.
- Two puts got 503 while the chain announced no slot. Four repeats got a new commitment after the shortened custody had ended.
- One pair of durable puts had reversed offsets. The later one's bytes had also been put into another namespace, and a commitment names the first copy.

## New finds

1. Under the unit, the archive's folder is a link, so `tar` backs up nothing.
2. A signer that has left the validator set stops signing after an hour.
3. The manual's rotation of a network key changes the signer's key.
4. A gateway that starts before its archive is restored deletes its receipts.
5. `systemctl reload` keeps a replaced API key.
6. The unit's dynamic user breaks `begin-ledger`, a recipe, a mounted archive, and a gateway beside a validator.
7. A signer's pause between tries outlasts custody.

## Rows

| ID | Result | By | Note |
|---|---|---|---|
| B1 | held | load, plays | Withholding included. But see the discarded play. |
| B2 | **broken** | plays | Known (runtime-27): no verdict after a long break or a lost log. Also none while a client was mute. |
| B3 | held | load, plays |  |
| B4 | not judged | plays | Every miss was in a busy slot. With the cores to themselves, two plays held in 27 slots of 27. Nothing ran at full size. |
| B5 | held | load, plays |  |
| B6 | **broken** | plays | Known (storm-2): non-members say `unproven` beside silent colluders. |
| B7 | not judged | plays | No wrong answer. Deadlines were missed in busy slots. |
| V1 | held | load, plays |  |
| V2 | held | load, plays |  |
| V3 | held | plays |  |
| V4 | held | plays | 809 verdicts. But see the discarded play. |
| V5 | held | plays |  |
| V6 | held | plays | 144 cases. |
| V7 | held | load, plays |  |
| V8 | held | plays | The judge flagged one verdict, seen 260 ms after a second header. The checker lagged, and the log puts it within the 200 ms allowed. |
| V9 | not judged | load, plays | It held in every small network. Among 279 processes many were late in busy slots, and three outside them, untraced. |
| V10 | held | load, plays | Some votes were seen late, all in busy slots. |
| V11 | held | load, plays |  |
| V12 | held | load, plays |  |
| V13 | held | load, plays |  |
| V14 | not judged | plays | Every miss was in a busy slot. With the cores to themselves, two plays held in 27 slots of 27. Nothing ran at full size. |
| V15 | not exercised |  | One case held, in the discarded play. |
| V16 | held | plays | 3 of 812 were late, in busy slots. |
| V17 | held | load, plays |  |
| V18 | held | probe | An empty view only. |
| V20 | held | load, systemd | The default notice only. |
| V21 | **broken** | plays | Known (storm-2): non-members say `unproven` beside silent colluders. |
| V19 | held | load, plays |  |
| U1 | held | load |  |
| U2 | held | load |  |
| E1 | not exercised |  | Offences were made, but evidence was not fetched. |
| E2 | held | load | Only that none arose against an honest builder. |
| W1 | held | load, plays | Uneven stakes, with no attacker. |
| W2 | held | plays |  |
| T1 | held | load | Slots of 4, 5, 6 and 12 s, with small blobs. |
| T2 | held | load | Only `member_down_mbit`. |
| Y1 | held | load |  |
| Y2 | **broken** | script | Find 3. No vote was lost by a change of key under load. |
| Y3 | held | probe |  |
| K1 | held | load, plays |  |
| K2 | held | plays |  |
| K3 | held | load, plays |  |
| K4 | held | load, plays |  |
| K5 | held | load, plays | Five audits of one node failed at once on a busy machine, with its files on disk. Untraced. |
| K6 | held | plays |  |
| K8 | held | load, plays |  |
| K9 | held | load, plays |  |
| K10 | held | plays |  |
| K11 | held | load, plays |  |
| K12 | held | load |  |
| K13 | held | load, plays |  |
| K14 | held | plays | A holder died after handing on, and its blob was read. The handover was seen in logs, not as an event. |
| C1 | held | plays |  |
| C2 | held | load, plays | One announcement got 503 from a builder that was stopping. |
| C3 | held | plays |  |
| C4 | held | load, plays |  |
| C5 | held | load, plays | 19 verdicts had no event in one overloaded play. They were probably late, which allows that. |
| C6 | held | load, plays |  |
| G1 | held | load, plays |  |
| G2 | **broken** | systemd | Find 1, by its backup. It held in the load and the plays. |
| G3 | held | load, plays |  |
| G4 | held | load, plays |  |
| G5 | held | load, plays |  |
| G6 | held | load, plays |  |
| G7 | held | load, plays |  |
| G8 | **broken** | load | Known (puts-3). |
| G9 | held | load, plays |  |
| G10 | held | load, plays |  |
| G11 | held | load | Only that modest keys are confirmed in calm. |
| G12 | held | load, plays |  |
| G13 | held | load, plays |  |
| G14 | held | plays |  |
| G15 | held | load, plays | Small blobs. |
| G16 | held | load, plays |  |
| G17 | held | load, plays |  |
| G18 | held | load, plays | One put overtook another at a gateway that still ran 0cca2d5f. |
| G19 | held | load | Light overload. |
| G20 | held | load | An honest source. |
| D1 | **broken** | load | Known (archive-9): 88 statuses became 404 after an archive was restored. |
| D2 | **broken** | load | Known (puts-2): an old `data_dir` publishes puts again. |
| D3 | held | load |  |
| D4 | **broken** | load | Known (puts-2): an old `data_dir` publishes puts again. |
| N1 | held | load |  |
| N2 | held | load |  |
| N3 | **broken** | load | Known (archive-6): two proofs were lost. None was false. |
| N4 | held | load |  |
| P1 | held | load | An imitated batcher, which fails over by health. |
| P2 | held | load |  |
| P3 | held | load |  |
| R1 | held | load | An imitated Nitro, on anvil. Ethereum had no faults. |
| R2 | held | load | An imitated Nitro, on anvil. Ethereum had no faults. |
| R3 | held | load |  |
| X1 | held | load |  |
| X2 | held | load, probe, `tests/contract` |  |
| X3 | held | load |  |
| X4 | **broken** | script | Finds 2 and 3. Under load, all 1,500 sampled puts were settled. |
| X5 | **broken** | script | Find 7. It held under load. |
| L1 | held | plays |  |
| L2 | held | plays, `tests/light-client` |  |
| L3 | not exercised |  | The example chain was not built. |
| L4 | held | `run-lab` | Four runs. None had a break, so this shows little. |
| L5 | held | load | The command line only. |
| L6 | held | load | The command line only. |
| L7 | held | load | `verify` only. |
| S1 | held | plays |  |
| S2 | held | plays |  |
| S3 | held | load, plays |  |
| S4 | held | plays |  |
| S5 | held | plays |  |
| S6 | held | plays |  |
| S7 | held | probe | Refusals at the start only. |
| S8 | **broken** | systemd | Find 5. Without systemd, 118 reloads of an API key held under load. |
| O1 | held | load, plays |  |
| K7 | held | load, plays |  |
| O2 | held | load, plays |  |
| O3 | held | load, plays | Only 200 in peace. Finds 2 to 4 leave it at 200. |
| O4 | held | load, plays |  |
| O5 | held | plays |  |
| O6 | held | plays |  |
| O7 | held | load, plays |  |
| O8 | held | plays |  |
| O9 | not exercised |  | Disk use was not held against the table. |
| O10 | **broken** | systemd | Finds 1, 5 and 6. A node, a builder and a gateway do run under the unit. |
| O11 | **broken** | script, probe | Find 3. It named a cut within 30 s, but passed a cut-off node that had just started empty. |
| O12 | held | load | Counts of verdicts, and `archive_failing`. No alerts. |
| O13 | held | load | 25 live copies of validators' folders. |
| O14 | **broken** | script | Find 4. |
| O15 | **broken** | systemd, probe | Find 6. Without systemd, the recipes for damage and gaps held. |
| O16 | held | plays | A rolling upgrade of 27 processes. |
