# A member's narrow downlink

**Problem.** `late-deadline` [misses at full scale](bugs/stake-4.md), though the pieces need only 5.8 s of the 8.55 before a member gives up.

**Result.** Guessing in place of asking for bitmaps gained 117 ms, and it still misses. The change is fdd9ae6e, on the branch `narrow-downlinks`, and is not in the product.

Figures are **simulated** at full scale unless labelled: seed 9601, which also guided the design, the measured world, and one slot cut at 8.7 s, so with no audit. Each is one run.
Bytes are the mean of 29 honest members, by a temporary trace that allows 54 to 60 B for a datagram's headers.

## Where the link goes

| | Before | Guessing |
|---|---|---|
| **Members on time,** of 164; the scenario needs 163 | **151** | **158** |
| Their first verdict and the median, ms | 8,333; 8,440 | 8,226; 8,323 |
| Pieces in hand at 1 s, and at 3 s | 1,705; 8,168 | 2,073; 8,684 |
| Pieces streamed, of which 32,256 are needed | 33,063 | 33,645 |
| Those, MB | 37.1 | 37.8 |
| Colluders' "not yet"s, MB | 4.1 | 4.0 |
| Colluders' pieces of the member's own lane, MB | 3.7 | 3.7 |
| Colluders' bitmaps, MB | 1.9 | 0.75 |
| Honest custodians' bitmaps, MB | 0.6 | 0.55 |

The link is full from 0.5 s, with a queue of about 90 ms from 2 to 5 s. So the pace is not the cause, and only fewer bytes help. Colluders send about 9 MB that nobody asked for, which take 1.4 s.

## The change

A member asks each custodian that it tries for its bitmap, and it tries 4,300 of its 6,000. Most collude, and theirs come in the first 2 s. Its first request also lists about one strand, which is often a decoy.

With the change, a member whose pieces need over 40% of the time until the deadline lists seven more strands than it wants. It takes them from the bitmap of the lane's best custodian, or else from its own lane.
It asks for a bitmap only once the custodian has delivered. Colluders who deliver decoys could mislead every guess, so a lane that lags by a quarter asks for bitmaps again, and so does a retry.
The commit also starts a stream sooner under a late deadline: today a member with 55 Mbit/s may begin 0.7 s later than one with 50, which undoes its wider link (derived).

| **Scaled down:** `late-deadline-narrow` with 1,600 nodes | Before | Guessing, with no sooner start | Both |
|---|---|---|---|
| 13.5 Mbit/s, 24 seats, seed 5 | 0 of 6 | 0 of 6, with a first way of going back to bitmaps | 6 of 6, by 8,366 ms |
| 12.5 Mbit/s, seed 78 | 0 of 6 | | 0 of 6 |

**It gained half of what we expected.** We had reckoned on 1.4 MB, or 225 ms. Bitmaps fell by 1.1 MB, since 0.44 MB still came between 2 and 4 s, probably in lanes that lagged. And 580 more pieces were wasted, which is 0.65 MB.
Guesses beyond a request's count are not leased, which may be why. Neither cause was traced.

**Why it was not kept.** The scenario fails either way. It has had no fresh seed and no independent attack, and one of its own two stories fails: most of that member's first requests still want a bitmap, for a reason that we did not find.

## What bounds it

All of this is **derived** from the traces. From 0.3 s until the last piece is due, at 8.5 s, the link carries 51.3 MB. The needed pieces take 36.2 MB, colluders' unasked datagrams 9,
and the member's own lane, samples and manifest 1.2. That leaves about 5 MB, or 0.8 s, so the scenario can be passed. Bitmaps and notices take 2.9 MB of that today, and wasted pieces 0.9.

| Left to try | MB at most |
|---|---|
| Waste no piece, with guesses that are leased | 1.6 |
| No bitmap of a custodian that has never delivered, short of an idle link | 0.75 |
| No bitmap of one that fills every guess | 0.55 |

The other narrow targets were not run with the change. [Their bounds](common-strands.md#what-bounds-the-misses) stand:

| Target | What the change could give |
|---|---|
| `hostile-silent` at 100 down | Silent colluders send no bitmaps. Better first guesses gain about 0.4 MB, where 1.8 are lacking. |
| 15 MiB at 50 down | Its bound already leaves out the bitmaps. |
| `ruthless` at 150 down | The same bytes are about 40 ms there, where the last member was 400 ms late in one run. |

**`late-deadline-narrow` is harsher than the full size.** Its member keeps 4 of 64 lanes, where a full-size one keeps 1 of 128. Colluders' pieces for those take 4.1 MB of the 13.3 that its link carries in time (**scaled down**),
or 31% against 7%. So a cure for the full size need not pass it.
