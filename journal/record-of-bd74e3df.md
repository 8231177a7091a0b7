# The promises of bd74e3df, by the record

A tester ran the unchanged programs as separate processes on six cores, recorded what clients sent and got, and checked that against all 129 rows.
120 held, 9 broke through known bugs, and none was left out. No confirmed put was lost, and no wrong byte or wrong "available" was seen.
"Held" means only that these runs showed no break, and clears no known bug. All figures are real and scaled down.

**Two commits ran.** About 23 minutes in, and unknown to the tester, the programs were replaced by those of d7dca41d, which adds two fixes of claims and one of durable puts. Every process that started later ran those: the hour's restarts, so nearly all of its processes by the end, the attack, the plays, and any later rerun. The four short loads and most stories ran bd74e3df, and were [repeated](record-of-d7dca41d.md).

## Method

*Load* is that of [the last record](record-of-9ec772b1.md): uneven traffic at grid 32 or 64, under kills, pauses, cuts, and full, wiped or old disks. The disks are tmpfs.

| Run | Seed | Slots | Faults | Puts | Gets |
|---|---|---|---|---|---|
| *Hour*: 65 minutes, 8 validators, default timing, settlement | 365043 | 316 | 355 | 8,482 | 36,183 |
| 6 s slots, stakes, settlement, restores | 149432 | 63 | 60 | 3,490 | 15,424 |
| 5 s slots, skips, late decisions, a blackout | 580745 | 67 | 77 | 3,851 | 16,536 |
| 20 nodes in a set of up to 140, a roll call by stake | 837833 | 59 | 123 | 1,816 | 14,315 |
| 18 nodes, about half of the stake absent, a blackout | 565484 | 48 | 115 | 1,321 | 10,646 |

The hour showed no break. Everything was killed at minute 50. Just before expiry, healthy custodians passed 115 audits of 115, and 16 reads of 16 succeeded. Custodians still answered 14 s after it, and none after 50 s.
Payloads that were first asked for around their expiry were served in 422 gets of 422. A gateway that was cut off for 13 minutes failed two durable puts.

The *attack* had 260 staked validators, and killed 65% of the stake for eight slots. *Stories* and *probes* are scripted, and two of them deny full blobs.
*Plays* are the project's `upgrade`, `power`, `stores`, `clocks`, `misuse`, `outsiders` and `doubles`. *Marked* are known bugs' own tests: those of open-4 and gateway-62 were run, and both still fail.

The checker caught 86 of 90 forgeries that were planted in the shorter runs. The other four fell on entries that it does not judge: a node under a fault, a run that reads no blobs, and two members that had passed by `held`. The plays' judge got none.

## What is new

**The remedy of [runtime-67](bugs/runtime-67.md) was too short.** At this commit it reads "Start it two slots before its turn", but the two slots must pass before the turn's *announcement*. It now says three.
With its 16 first candidates down, a builder that started 2.2 slots before its turn lost it in three runs of three. At 3.2 and 3.5 slots it did not. Under load, builders lost four turns that began 13 to 19 s after their start (8 s slots).

**A lead.** Five validators had nearly all the stake, and sixteen poor ones had links that drop what exceeds 3 Mbit/s. In the first two slots, with no attack, seven verdicts lacked samples, one of them a member's.
Three such networks on four cores gave `unproven` in calm slots too, also the one without that limit, and sockets overflowed. On quiet cores all 420 verdicts were `counted`, in three runs with the limit and two without, and only the rich overflowed.
So the cause is probably busy cores, which cost the rich their yeses as in stake-3.

## What was set aside

- Four cores hardly carry 260 nodes. In the attack's first slot, before any fault, most verdicts were late or "unavailable". Votes of two slots reached the rig late, but left in time by the nodes' logs. The builder got the first decision after the second slot's start, so it did not shorten that blob.
- After a gateway's `data_dir` and archive both went back to old copies, 260 published durable puts had the status 404. D1 assumes the same `data_dir`. All 801 gets of them afterwards succeeded.
- `/health` says 206 and "puts are refused" for 24 s after an archive's last failed write, by design. A probe waited only 20 s. In a rerun, 200 came after 23 s.
- A gateway that was given a false decision refused the true one, until the recipe mended it.

## The record of 92e2c52c

Another tester ran most of this on 92e2c52c, without the hour: 116 rows held, 9 broke, and 4 were not exercised. No confirmed put was lost there either.
It found [stake-9](bugs/stake-9.md), [deadline-5](bugs/deadline-5.md) and the lost first turns of a builder that had long been joined (runtime-67), and showed runtime-27, storm-2 and archive-40 again.
The three finds' scripts were rerun. Those of stake-9 and of the builder now pass, and that of deadline-5 still fails.

## Rows

|ID|Result|By|Note|
|---|---|---|---|
|B1|held|load||
|B2|**broken**|plays|Known: runtime-27, six times.|
|B3|held|load||
|B4|**broken**|load|Known: runtime-67. Under attack, all honest members were on time in the 19 slots that owe it.|
|B5|held|hour||
|B6|**broken**|stories|Known: storm-2, forced by the settings. See also the lead.|
|B7|held|attack||
|V1|held|load||
|V2|held|load||
|V3|held|stories|32 victims of a partition by stake, half with faults. None counted. No wrong clocks.|
|V4|held|stories|60 sampled victims of withholding said `unproven`. 24 controls said `silence`.|
|V5|held|load||
|V6|held|stories|32 victims of a partition by stake, half with faults. None counted. No wrong clocks.|
|V7|held|load||
|V8|held|stories||
|V9|held|load||
|V10|held|load||
|V11|held|load||
|V12|held|load||
|V13|held|load||
|V14|**broken**|load|Known: runtime-67. Under attack, all honest members were on time in the 19 slots that owe it.|
|V15|held|stories|Five failed slots, each followed by an accepted short blob. Full ones were back in the fifth slot.|
|V16|held|stories|108 of 108 reported. None was `pending`.|
|V17|held|load||
|V18|held|probe||
|V20|held|load||
|V21|**broken**|stories|Known: storm-2, forced by the settings. See also the lead.|
|V19|held|load||
|U1|**broken**|load|Known: runtime-67, at a standby. Never two headers.|
|U2|held|load||
|E1|held|stories||
|E2|held|stories||
|W1|held|attack||
|W2|held|stories|286 false draws, bad stakes and quorums by seats.|
|T1|held|load||
|T2|held|probe||
|Y1|held|load||
|Y2|held|load||
|Y3|held|plays|By the exits only.|
|K1|held|hour||
|K2|held|plays||
|K3|held|hour||
|K4|held|load||
|K5|held|load||
|K6|held|hour||
|K8|held|load||
|K9|held|load||
|K10|held|stories|Two blobs, read without their sole holder after its `handover`.|
|K11|held|load||
|K12|held|load||
|K13|held|load||
|K14|held|stories|Two blobs, read without their sole holder after its `handover`.|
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
|D1|held|load|Within its assumptions.|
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
|L3|held|`run-chain`||
|L4|held|devnets|Six recounted, three failing.|
|L5|held|load|Command line only.|
|L6|held|load|Command line only.|
|L7|held|probes|Also undecided and rejected blobs.|
|S1|held|plays||
|S2|held|plays||
|S3|held|load||
|S4|held|plays||
|S5|held|stories|169,000 replays. No lying hellos.|
|S6|held|plays||
|S7|held|probe||
|S8|held|load||
|O1|held|load, plays|No folder without an owner's mark (runtime-43).|
|K7|held|load||
|O2|held|load||
|O3|held|load, plays|The test of health-5 was not run.|
|O4|held|load||
|O5|held|plays||
|O6|held|plays||
|O7|**broken**|script|Known: deadline-5. Sending held in the plays.|
|O8|held|`tests/at-home`||
|O9|held|stories|Only the row for under 256 validators, with full blobs, and deletion.|
|O10|held|`tests/release`|Only the archive.|
|O11|held|probes||
|O12|held|probe||
|O13|held|load||
|O14|held|load|Only in that no confirmed put got 404 after a restore.|
|O15|**broken**|stories|Known: archive-40, whose remedy worked. So did every recipe otherwise.|
|O16|held|plays|From bb811bb2, not 0cca2d5f. See O15.|
