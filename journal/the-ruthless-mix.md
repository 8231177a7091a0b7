# The adversary against streams

**Problem.** Members now stream the blob, and no behaviour did anything with the new messages. `ruthless` sets the main figure, so it has to be the
strongest strategy that we know. And no dishonest builder had ever used a stream on its victims.

All figures are *simulated*, with 60% colluding and 5% crashed, on one slot and one seed each. A p99 is the second slowest member, so 100 ms mean little.

## How colluders play

| Option | Verdict |
|---|---|
| Let the honest server within answer, and tamper with what it says, as the prototype did | Rejected. The colluder is then bound by quotas, turns and fair queueing, and has only honest strands. |
| Answer from a stock of its own | Chosen. It holds the pieces that honest nodes sent it, and those of colluders' strands. |
| Share colluders' strands in memory | Rejected. A devnet has no shared memory, and in the simulator the threads' order would show. Strays cross the links. |

Accomplices of a dishonest builder do share memory, because what they hold follows from the seed: every strand, signed with the builder's key. They stream a victim each
released lane, and all but one and the same strand of every other.

## What reading found

As [before](the-worst-mix.md), the breaks came from reading the member's code, and not from the search. These were mended before they were measured.

| Trick | Key | What it aimed at |
|---|---|---|
| Strands that only colluders have, under an old turn | `strays`, `answers = "unlisted"` | A piece counted as a sighting before it was known to be listed. |
| "I lack those" for the next request, sent unseen | `pings = "early"` | It passed for a round trip of no time. |
| Empty requests | `empty_wants` | Their answers went ahead of relaying. |
| One piece, marked as the last | `answers = "one"` | It marked the whole list as scarce in every lane. |

An independent check added `decoys`, which took the committee from 2,176 to 3,064 ms and from 1,949 to 2,517 ms (grid 64, two seeds) until that was mended.

## Ranking on small grids

A plain `--grid` cannot rank these tricks: at grid 64 the blob shrinks 64 times and the downlink 2.4 times. So these runs have twice the committee and `--down-mbit 50`, at grid 128 (*scaled down*, seed 7001).
Each is `deny`, with `hoards_ms = 300` and `bitmaps = "full"`. The figures are the committee's p50 and p99 in ms, and every member was on time.

| Mix | The first streams | With weak lanes mended by the row code |
|---|---|---|
| `bait = 4`, then `drip` | 3,075, **3,530** | 2,542, 2,756 |
| then `stall` (`bait = 1` on the right) | 2,894, 3,212 | 2,560, 2,792 |
| then `late` (`bait = 2` on the right) | 2,837, 3,277 | 2,629, **2,835** |
| then `nothing` | 2,799, 3,215 | |
| then `echo` | 2,788, 3,238 | |
| then `burst` | 2,773, 3,035 | |
| then `half` | 2,751, 3,263 | |
| then `lacking` | 2,730, 3,202 | |
| then `one` | 2,716, 3,188 | |
| then `unlisted` | 2,651, 2,953 | |
| `drip` after `bait = 9`, with early pings | 2,855, 3,424 | |
| `drip` with no bait (swelling pings on the left, `lag_ms = 170` on the right) | 3,004, 3,248 | 2,558, 2,674 |
| `drip` with strays | 2,746, 3,079 | |
| `drip` after serving the weaker half of the lanes until 1.5 to 3 s | 2,951, 3,399 | |
| `drip` with three bribes, and six empty requests in a quarter of the bands | 2,802, 3,446 | |
| `drip` after spreading until 400 ms (600 on the right) | 2,700, 3,174 | 2,276, 2,672 |
| `drip` with `herd_share = 0.05` | | 2,444, 2,705 |

Dripping was the strongest, because one late piece kept a colluder counted as working and hid a weak lane. Once any lane's pieces could stand in for another's, the answers differed by no more than the noise.
We had expected strays to hurt. They help the member, as does every other trick that hands out real pieces.

At grid 64, with four times the committee and `--down-mbit 25`:

| Mix | p50, p99 |
|---|---|
| The tricks of `worst` with denial, `late` after two pieces, hoarding from 300 ms | 2,067, 2,285 |
| The same without herding (later code) | 2,230, **2,445** |
| The same without herding, and with decoys (later code) | 2,116, 2,385 |
| The turncoat: `deny`, `spreads_until_ms = 4000`, `yes_share = 0.2`, `stall` after four pieces, hoarding from 1,200 ms | 1,936, 2,096 |
| The turncoat with the tricks of `worst`, and `late` after two | 1,981, 2,102 |
| The same with `drip` | 1,978, 2,117 |

`larkspur search` itself had time for only six trials, at grid 32, from the first of those. It went from 2,031 to 2,144 ms by costly junk at ten members, and three mixes tied to the
millisecond. So that grid ranks nothing, and a long search at grid 256 is still to be done.

## At full scale

These have the measured world and the default link, and were cut short near the deadline. The streams changed between the runs, so the order is rough.

| Mix | Seed | Members on time | Their p99 |
|---|---|---|---|
| **`ruthless`:** the tricks of `worst` with denial, `late` after two pieces, full bitmaps, hoarding from 300 ms | 62, with the first streams | 137 of 144 | a miss |
| The same | 7101 | 145 of 149 | a miss |
| The same without herding | 7101 | 149 of 149 | 3,126 ms |
| The same with herding, `drip` and strays | 902 | 127 of 127 | 3,193 ms |
| `deny` with decoys, and no answers | 7102 | 140 of 144 | a miss |
| The turncoat | 903 | 128 of 128 | 3,351 ms |
| The turncoat with the tricks of `worst`, and `drip` | 8105 | 154 of 154 | 2,897 ms |

The small grid misled us twice: it put `drip` above `late`, and no herding above herding. The first mix stays `ruthless`, since it made the most members miss. Its tricks do not add up
with the turncoat's. Decoys together with it were not run at full scale. [The mix has since changed](streams-at-their-limit.md#the-strongest-mix).

## Safety

With silence off, at full scale and on fresh seeds, nobody was fooled.

| Scenario | Seed | Victims that got all their samples | Streamed by colluders |
|---|---|---|---|
| `eclipse`, slot 0 | 8101 | 69 of 70 | 1.1 GB |
| `closed-port` | 8102 | 205 of 225 | 5.3 GB |
| `detour` | 8103 | 148 of 166 | 5.2 GB |

Two attacks were wrong at first. An eclipse fooled nobody even where silence is trusted, because accomplices sent each pong four times, which made the victim wary. And in
`attack-late-keepers` seven members said "available", rightly: the keepers made up the one piece that was kept back, and the blob was rebuilt from those members.
