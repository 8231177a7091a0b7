# The promises of d7dca41d, by the record

A tester ran the unchanged programs as separate processes for 15 minutes on six cores, recorded what clients sent and got, and checked that against the 129 rows.
95 held, 2 broke through one known bug, and 32 were not exercised or not judged. No confirmed put was lost, and no wrong byte or wrong "available" was seen.
"Held" means only that these runs showed no break, and clears no known bug. All figures are real and scaled down.

[The record of bd74e3df](record-of-bd74e3df.md) is fuller, and describes the method. It began on bd74e3df, and its programs were replaced by those of d7dca41d about 23 minutes in.
So the processes that started after that ran d7dca41d: the rest of the hour's restarts, and the later stories and plays.

## Runs

The first four have uneven load under kills, pauses, cuts, and full, wiped or old disks. The others are scripted. Puts and gets count every attempt.

| Run | Seed | Slots | Faults | Puts | Gets |
|---|---|---|---|---|---|
| 6 s slots, stakes, settlement, a restore | 218625 | 64 | 63 | 3,468 | 15,525 |
| 5 s slots, skips, late decisions, a blackout, 150 s of custody | 881010 | 68 | 88 | 3,990 | 16,352 |
| 20 nodes in a set of up to 140, a roll call by stake | 194039 | 60 | 122 | 1,805 | 14,860 |
| 18 nodes, about half of the stake absent, a blackout | 660985 | 48 | 114 | 1,312 | 11,046 |
| False draws and stakes | 941790 | 9 | 0 | 8 | 2 |
| Evidence under kills | 980491 | 31 | 39 | 0 | 0 |
| Every subset of seven signers | 937959 | 11 | 0 | 10 | 1 |
| Health, settings and a rolling restart | 228235 | 56 | 11 | 71 | 12 |
| A damaged archive, after an hour's outage by a faked clock, and an upgrade from bb811bb2 | 973244 | 340 | 8 | 4 | 3 |

Four more stories (partitions, recipes, narrow links and replays) were stopped for lack of time just after they began, and count for nothing.
The checker caught all 23 forgeries that were planted in the first run's record.

## Rows

| Result | Rows |
|---|---|
| Held | B1–B3, B5, B6, C2–C6, D1–D4, E1, E2, G1–G13, G15–G20, K1, K3–K9, K11–K13, L5, L6, N1–N4, O1–O5, O9, O11–O13, P1–P3, R1–R3, S3, S7, S8, T2, U1, U2, V1, V2, V7–V13, V17–V21, W2, X1–X5, Y1, Y2 |
| **Broken** | O15 and O16, by [archive-40](bugs/archive-40.md): a slot that was given up under bb811bb2 counted as damaged again after the upgrade. Its remedy worked. |
| Not exercised, or not judged | B4, B7, C1, G14, K2, K10, K14, L1–L4, L7, O6–O8, O10, O14, S1, S2, S4–S6, T1, V3–V6, V14–V16, W1, Y3 |

No run kept custody for a real hour, so B5, G3, G15, G20, K1, K3 and K6 held only for minutes. O9 held only in that custody was deleted.
There was no attack by 60%. OP Stack and Nitro were imitated. L6, O5, O11 and O12 rest on one check each.
Verdicts were owed only by nodes that no fault had touched for two slots before the announcement, so [runtime-27](bugs/runtime-27.md) and [runtime-67](bugs/runtime-67.md) could not show.

## Alarms that were set aside

- One gateway's `larkspur_gateway_unsure_slots` was 69 in calm (G12, C4). It was read 6 ms after the gateway had answered a decision that followed 69 skipped numbers.
  By reading, the gauge leaves out the latest slot while its record is being written, but not the numbers skipped before it. The gateway streamed that range 90 ms later,
  and gave 404 for the unpublished 4 s later. The alert waits five minutes. This was seen once, and not repeated.
- `/health` still said 206 20 s after a full archive had room again (G13). The other record found that this lasts 24 s by design. It said 200 at the next probe.

In the second run, 135 durable puts were still `queued` when the last questions began, and all were then `published`. 42 of the last gets got 503, all at one node, for commitments past their 150 s of custody.
