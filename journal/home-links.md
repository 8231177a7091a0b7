# Streams on narrow downlinks

**Problem.** Against 60%, no member holds a full blob in time at 100 Mbit/s down, and some miss at 130. A healthy slot takes 1.9 s at 100, because streams fill the
downlinks' queues and the yeses are dropped. A stream also ignores `link.down_mbit` ([deadline-5](bugs/deadline-5.md)).

**Decision.** One design was built, and **it is not in the product.** It wins against silence and in a healthy slot, and loses against `ruthless`, which sets the main number.
The commit "Try one controller of a member's rate, and samples from the blob" has it, and the next removes it. Every target is missed.

## The design

1. **One controller.** A member asks for what other traffic leaves of its link, corrected by how far its queue is from 20 ms, or by how much of the link is idle.
   A downlink that is set is a ceiling, with a virtual queue. Without one the member seeks the rate as before. With no hope of a count it asks for 85 to 100% of the link in any case.
2. **Samples from the blob.** Such a member asks for no samples while its stream looks like being in time. It takes them from its columns, and from rows that it rebuilds and checks against their roots.
3. **Portions first.** A custodian serves accounts that lack their portion before all others, so that hoarders keep neither members nor samples waiting.

## Old against new

**Simulated** at full size: the measured world, one slot, seeds 9101 to 9103, cut by 4.1 s and so without audits. Times are the honest members', in ms.

| Case | Target | Measure | Old | New |
|---|---|---|---|---|
| 60% silent, slow or denying, at 100 down | passes | on time | 0, 0, 0 | 42, 19, 25% |
| `calm` at 100 | 1,200 | p99 | 1,839; 1,874; 1,874 | 1,207; 1,223; 1,206 |
| `hostile-ruthless` at 130 | passes | on time | 86, 94, 85% | **77, 65, 85%** |
| | | median | 3,605; 3,499; 3,625 | **3,747; 3,777; 3,718** |
| `attack-ruthless-turncoats` at 250 | 2,800 | p99 | 3,019; 2,993; 2,993 | **3,224; 3,071; 3,026** |
| 12 MiB against `hostile-ruthless` at 50 | passes | on time | 40, 36, 19% | **4, 9, 8%** |
| All of those | 99% | least share of honest nodes with their samples | 99.9% | **98.5%** |

In the first case the new members held the blob about 200 ms sooner. Those that lack samples are mostly members that missed narrowly, and had put them off.
Under `ruthless` at 130 the other nodes' median to their samples fell from 3,490 to 3,360. `calm` at 250 was not run.

The three parts were not measured apart at full size. These runs are **scaled down**, on one seed: 1,600 nodes, grid 256, 256 seats, and `ruthless` at a quarter of 130 Mbit/s.
They have an earlier form of the controller, whose least share of the link is fixed.

| Variant | On time, of 83 | Members' median | All honest nodes' median to their samples |
|---|---|---|---|
| Old | 81 | 3,488 | 3,798 |
| All three parts, with no least share | 56 | 3,802 | 2,977 |
| A least share of 85% | 69 | 3,637 | 2,996 |
| That, without portions first | 75 | 3,577 | 3,785 |
| 85%, and 2.5 times the gain for an idle link | 76 | 3,582 | 2,994 |
| 95% | 79 | 3,529 | 3,039 |
| 95%, that gain, and portions of 1.6 even shares in place of 1.15 | **83** | **3,417** | 3,678 |

The last ended too late to be tried at full size, and is where to go on from.

## Wrong guesses

- **That a short queue costs nothing.** A full link drops all alike, so the old member's long queue pushes out the colluders' traffic. One that gives way leaves the link to them.
- **That portions first helps both sides.** Samples gain up to 0.8 s, but members pay. The likely cause is that a narrow link draws on few custodians, passes its portion there, and then waits behind the samples.
  The member should prefer custodians at which it has some portion left.
- **That the start needs no excess.** The old member asks for nearly twice its link until 0.8 s, while most requests go to stallers. At 130 the earlier form was about 750 pieces behind by 1.2 s, and did not catch up.
- **That a wider sweep shortens paths.** With 60% of a lane in place of 25%, and fewer bitmaps, paths and bitmaps changed by under 2% (scaled down).

## Where a member's bytes go

The old design against `hostile-ruthless` at 130, by 4.1 s, on seed 1 (simulated, with temporary counters).

| What | MB |
|---|---|
| Streamed pieces that arrive | 38.6 |
| Of those: the 32,256 that are needed; headers at 60 B; paths; origins (derived) | 33.0; 2.0; 1.5; 0.25 |
| Streamed pieces that its own queue drops | 2.2 |
| Pieces of its own band, of which it needs 0.7 | 3.6 |
| Bitmaps: colluders'; honest | 2.0; 1.0 |
| Colluders' greetings and chatter | 2.9 |
| Notices | 0.9 |
| Samples | 0.4 |

No new message was built, since each would save little (derived). Filling datagrams of 1,352 bytes saves at most 1.4%, and about half of that with six pieces in a request. A shorter header saves 0.3%.
Paths have about 46 B where 34 would do, which is 1%. Pieces with no path would save 4%, but one wrong piece would then spoil a lane, with nobody to blame.

## The bounds (derived)

- **100 down.** With 18 B of framing the needed pieces take 2.96 s, and few exist before 0.45 s. Rebuilding and syncing take about 0.1 s. That leaves 0.34 s, or 4.2 MB, for all else. So it is not ruled out.
- **130 down.** The rush of samples halves the streams from 3.2 s. The link carries 45 MB between 0.45 s and then, and the table has about 49.
- **2,800 ms against turncoats.** A member begins at about 1.2 s, its link is full from 1.6 s, and 38.6 MB take 1.24 s. Only an earlier start helps much, and every healthy slot would pay for it.

## What else the design needs

Three stories in `margins.rs` make a member late by keeping a sample from it, so they need another way. `crowded-liar` failed with it (6 to 15 of 437 honest nodes missed, and 5 may), and was not run without it.
`ratio-fallback` passed with it ([open-19](bugs/open-19.md)), as did deadline-5's test. The lab has no attack on its new rules but hoarding that begins late.
