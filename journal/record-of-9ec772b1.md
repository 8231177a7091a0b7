# The promises of 9ec772b1, by the record

A tester ran the unchanged programs as separate processes on six cores, recorded what clients sent and got, and checked that against all 129 rows.
118 held, 7 broke through known bugs, 3 could not be judged, and 1 was not exercised. No new bug was found.
"Held" means only that these runs showed no break, and clears no known bug. All figures are real and scaled down.

## Method

*Load* is that of [the last record](record-of-34ee9f2f.md): uneven traffic at grid 32, under kills, pauses, cuts, and full, wiped or old disks.

| Run | Seed | Slots | Faults | Puts | Gets |
|---|---|---|---|---|---|
| *Hour*: 65 minutes, 8 validators, default timing, settlement | 691736 | 323 | 362 | 8,813 | 37,278 |
| 6 s slots, stakes, settlement | 977757 | 63 | 72 | 3,506 | 15,216 |
| 5 s slots, skips, late decisions | 566528 | 76 | 81 | 3,869 | 15,617 |

In the hour, everything was killed at minute 50. Three seconds before expiry, healthy custodians passed 142 audits of 142, and 22 reads succeeded. Custodians still answered 14 s after it, and none after 50 s.
Running gateways served every payload that was first asked for around its expiry. A gateway cut off for 13 minutes failed four durable puts.

The *attack* had 260 staked validators, 60% stopped and 5% killed. All honest members were on time in its eight slots.
*Stories* and *probes* are scripted. *Plays* are the project's `upgrade`, `power`, `stores`, `clocks`, `misuse`, `outsiders` and `doubles`. *Marked* are known bugs' own tests: seven were run, and all still fail.

The checker caught 67 planted forgeries of 67. The plays' judge got none.

## What was set aside

- Four cores do not carry 260 running nodes. The plays `victims` and `lies` and the attack `fallback` missed most deadlines, and audits timed out, so they count for nothing here. The plays showed no wrong "available". The attack's first slot, before any fault, was late too, as were 34 verdicts of non-members in one story. Some votes reached the rig late, but by the nodes' logs those of the attack and the stories left in time.
- Three of the checker's alarms were its own errors, and it was corrected: a stored verdict repeated after evidence, a repeat that got 202 and then its old commitment, and `silence` where that was trusted. One probe raced a decision, and was dropped.
- A gateway that was given a false decision said 404, until the recipe mended it.
- With the test-only `custody_s`, a slot could not be given up. After a full custody period it could. That probably explains the failed remedy in archive-40.
- `/health` was still 206, 20 s after a full archive had room again.

## Rows

|ID|Result|By|Note|
|---|---|---|---|
|B1|held|load||
|B2|**broken**|plays|Known: runtime-27.|
|B3|held|load||
|B4|held|attack||
|B5|held|hour||
|B6|**broken**|stories|Known: storm-2, forced by the settings.|
|B7|held|attack||
|V1|held|load||
|V2|held|load||
|V3|held|stories|58 victims of a 60% partition, most with faults. None counted.|
|V4|held|stories|60 sampled victims of withholding said `unproven`. 24 controls said `silence`.|
|V5|held|load||
|V6|held|stories|As V3. No wrong clocks.|
|V7|held|load||
|V8|held|stories||
|V9|held|load||
|V10|held|load||
|V11|held|load||
|V12|held|load||
|V13|held|load||
|V14|held|attack||
|V15|not judged|overloaded||
|V16|not judged|overloaded||
|V17|held|load||
|V18|held|probe||
|V20|held|load||
|V21|**broken**|stories|Known: storm-2, forced by the settings.|
|V19|held|load||
|U1|held|load||
|U2|held|load||
|E1|held|stories||
|E2|held|stories||
|W1|held|attack||
|W2|not exercised|||
|T1|held|load||
|T2|held|probe||
|Y1|held|load||
|Y2|held|load||
|Y3|held|plays||
|K1|held|hour||
|K2|held|plays||
|K3|held|hour||
|K4|held|load||
|K5|held|load||
|K6|held|hour||
|K8|held|load||
|K9|held|load||
|K10|held|stories|Four blobs, read without their 80 holders at the first `handover`.|
|K11|held|load||
|K12|held|load||
|K13|held|load||
|K14|held|stories|As K10. No sole holder.|
|C1|held|plays||
|C2|held|load||
|C3|held|plays||
|C4|held|load||
|C5|held|load||
|C6|held|load||
|G1|held|load||
|G2|held|load||
|G3|held|hour||
|G4|held|load||
|G5|held|load||
|G6|held|load||
|G7|held|load||
|G8|held|load||
|G9|held|load||
|G10|held|load||
|G11|held|load||
|G12|held|stories, plays||
|G13|held|probe, plays||
|G14|held|plays||
|G15|held|hour||
|G16|held|load||
|G17|held|load||
|G18|held|load||
|G19|held|load||
|G20|held|hour||
|D1|held|load||
|D2|held|hour||
|D3|held|load||
|D4|held|load||
|N1|held|load||
|N2|held|load||
|N3|held|load||
|N4|held|load||
|P1|held|load|Imitated.|
|P2|held|load|One request at a time. The test of gateway-62 fails.|
|P3|held|load||
|R1|held|load|Imitated.|
|R2|held|load|Imitated.|
|R3|held|load||
|X1|held|load||
|X2|held|stories|All 127 subsets of seven signers, and expiry.|
|X3|held|load||
|X4|held|load||
|X5|**broken**|marked|Known: open-4.|
|L1|held|plays||
|L2|held|plays||
|L3|held|load||
|L4|held|devnets|Six recounted, three failing.|
|L5|held|load|Command line only.|
|L6|held|load|Command line only.|
|L7|held|probes|Also undecided and rejected blobs.|
|S1|held|plays||
|S2|held|plays||
|S3|held|load||
|S4|held|plays||
|S5|held|stories|200,000 replays. No lying hellos.|
|S6|held|plays||
|S7|held|probe||
|S8|held|load||
|O1|**broken**|marked|Known: runtime-43.|
|K7|held|load||
|O2|held|load||
|O3|**broken**|marked|Known: health-5.|
|O4|held|load||
|O5|held|plays||
|O6|held|plays||
|O7|held|plays||
|O8|held|`tests/at-home`||
|O9|not judged|load|Only deletion.|
|O10|held|`tests/release`|Only the archive.|
|O11|held|probes||
|O12|held|probe||
|O13|held|load||
|O14|held|load|One restore.|
|O15|**broken**|stories|Known: archive-40, whose remedy worked. So did every recipe otherwise.|
|O16|held|plays|From bb811bb2, not 0cca2d5f. See O15.|
