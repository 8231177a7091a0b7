# The last members, and the strands that they ask for

**Problem.** Against `ruthless` the committee's p99 was 3,118 to 3,215 ms, where the target is 2,900, and at 150 Mbit/s down [3 of 127 members missed](the-end-of-a-stream.md#what-is-still-missed).

Figures are **simulated** at full scale unless labelled: one slot and one run each, the measured world, 25/250 Mbit/s, 60% colluding and 5% down. Runs were cut between 3.15 and 4.1 s, so they have
no audit. `ruthless` is that of cdf84e4e, and each change was made to that commit. Times are the honest members' p50 and p99 in ms. Bytes come from temporary traces of 120 to 150 uplinks and about 12 members.

## Where the time went

| kB on an honest uplink by 2.7 s, seed 9503 | To the honest | To colluders, and nodes that are down |
|---|---|---|
| Streamed pieces | 1,476 | 2,778 |
| Relaying | 473 | 786 |
| Distributing | 201 | 375 |
| Samples | 51 | 440 |
| Repair | under 15 | 327 |
| The manifest | 101 | 194 |

The uplink is full from 0.35 s, so each 100 kB cost 32 ms. The last members are all far ones, whose mean round trip to a custodian is 180 to 240 ms, where most have 110.

**They wait for their weak lanes, with enough pieces in hand.** The blob takes 32,256 streamed pieces, and the mean member took 35,150. At 150 down, one had 34,203 at 3,550 ms and only 38 full lanes.
A spare lane helps only in a strand that gets pieces in 64 lanes. A herded strand is to be had in about half of a member's 77, and the sweep took those as readily as the rest.

## What each change gained

A member now looks through its trusted custodians' bitmaps every 40 ms. It asks first for the strands that they show in 64 lanes. No message has changed.

| Change | Case | Before | After | Kept |
|---|---|---|---|---|
| **Common strands first** | seed 9502, which was not used for tuning | p99 3,140 | 2,912; **3,040** | yes |
| The same | seed 9503 | 2,978; 3,215 | 2,946; **3,106** | |
| The same | 150 down, seed 4708 | 124 of 127 on time | 125 | |
| That, and a new bitmap every 500 ms from a custodian that shows few of them | seed 9503 | 2,978; 3,215, with 35,150 pieces | 2,950; 3,100, with 34,570 | not the bitmaps, since the first row gains about as much |
| The same | 150 down, seed 4708 | 124 of 127 on time | 126 | |
| Further, any common strand before any other, even beyond the sweep | seed 9503 | 2,950; 3,100 | 2,947; 3,104 | no |
| Further, windows that grow by two more pieces | 150 down | 126 | 125 | no |
| No limit to an idle account's burst from 3 s on | 150 down | 124, and the last has the blob at 3,956 | 123, and at 3,723 | no |
| That, with the first row | 150 down | 125 | 127, the last at 3,553 | no |
| With the first row, a member's first sample is urgent only at its first 28 custodians | seed 9502 | 2,912; 3,040 | 2,855; 3,008 | no |

- **The unlimited burst** passed with 14 ms to spare, on the seed that it was tried on. Colluders who ask for nothing until 3 s would go before every honest member from then on (derived).
- **The urgent samples** only move to the queue of the other nodes' samples, which already end at 3,840 ms. That cost was not measured.
- **False bitmaps.** A colluder in each lane who keeps delivering and shows every strand makes all seem common. That should take the gain away and no more, since a list is filled as before. It was not run here.
- **The rest in a dry lane** had never been in effect: nothing set the time of a lane's last request. The fewer requests that [it was credited with](the-end-of-a-stream.md#what-each-change-gained) came from the other changes in its row. Its code is gone.

## A poor day

`rough` with the default link in place of its own, at cdf84e4e on seed 11001, had 223 of 223 members on time: 2,206; 2,375. All 5,500 honest nodes had their samples by 2,901.

## What bounds the misses

All of this is **derived** from the traces. A member gives up at 3,550 ms, so its last piece must come by about 3,520. The pieces of a full blob take 36.8 MB of a link.

| Target | Bound |
|---|---|
| `ruthless` by 2,900 ms | Colluding members get as much as honest ones, so a member has its pieces once each uplink has streamed 4.0 MB. With the 3.4 MB of other traffic, the flight and the sync, that is 2,800 ms if no piece is wasted and no lane is weak. Members still take 7% more pieces. The rest must come from relaying and repair for colluders, which cannot be told from starved honest mates. |
| `ruthless` at 150 down | A member is sent about 51 MB, 8.4 of them by colluders, and that takes 2.7 s. A far member sees its first piece at 0.5 to 0.6 s and fills its link from 1.2 s, so it cannot end before about 3.4 s. By then the rush of samples leaves the streams under a tenth of each uplink. So 150 is at the limit for the farthest few. |
| `hostile-silent`, liars or deniers at 100 down | The first 0.8 s can fill a third of the link. It then carries 37.3 MB in time, and the member takes 39.1. |
| 15 MiB at 50 down | From 0.3 s the link carries 20.1 MB in time. The pieces take 17.2. Colluders send 2.6 MB of denials and requests whatever the member does, and at least 1.2 of decoys. |
