# Every target for speed, and where it stands

Each row has the latest figure at 64a3327b unless it names a later commit, and a link to what was tried and what bounds it. Few figures are the worst of three fresh seeds, as the targets ask: most are of one.

## Simulated at full scale

Times are the committee's p99 in ms, on default settings unless a row says otherwise.

| Case | Target | Latest | | What was tried, and the bound |
|---|---|---|---|---|
| The least downlink on which `hostile-ruthless` passes | 150 Mbit/s | 3,444 ms in one run at 150, but 3 of 127 members missed in another | **missed** | [The farthest members cannot end before 3.4 s](common-strands.md#what-bounds-the-misses) |
| The same | 100 Mbit/s | nobody on time | **missed** | [The link carries 37.3 MB in time, and a member is sent 51](common-strands.md#what-bounds-the-misses) |
| `hostile-ruthless` at 250 down | 2,900 | 3,115 with turncoats, the worst of three at ed0ae3d2 | **missed** | [2,800 if no piece were wasted](common-strands.md#what-bounds-the-misses), and [the member's downlink](votes-first.md) |
| `hostile-silent`, `hostile-liar` and `deny-most` at 100 down | on time | 0 of 162 against silence; the others only add to that, and were not run | **missed** | [A member takes 39.1 MB](the-end-of-a-stream.md#what-is-still-missed) |
| The largest blob held at 50 down, against `ruthless` | 15 MiB | [8](streams-at-their-limit.md#narrower-links) | **missed** | [The link carries 20.1 MB, and is sent 21](common-strands.md#what-bounds-the-misses) |
| `bft`: members; every node | 1,700; 2,200 | 1,332; 2,157, of an earlier commit | met | [Tuning that follows `colluders_max`](polling-ahead.md#a-third-may-collude) |
| `calm`: members; every node | 950; 1,200 | 1,061; 1,332 | **missed** | [Columns are synced at 930, and a count is a hop later](fewer-datagrams.md#what-bounds-the-rest) |
| `hostile-worst --silence trust --down-mbit 50` | 2,750 | 2,899 | **missed** | [Colluders' last columns, a window and a hop: about 2,750](polling-ahead.md#where-silence-is-trusted) |
| All honest nodes' samples in `hostile-*` | 3,300 | 3,941 at ed0ae3d2 | **missed** | [They can come sooner only as the streams end sooner](a-third-of-liars-on-shared-hosts.md#what-bounds-the-rest) |
| Million datagrams: `calm` | 13 | 15.6 | **missed** | [11.2 with no loss and no surplus, and each surplus buys time](fewer-datagrams.md#what-bounds-the-rest) |
| Million datagrams: an absent builder | 5 | 2.0 | met | [Silence is off, and nobody polls in vain](fewer-datagrams.md#what-each-change-gains) |

## Real processes, and bugs

| Target | Latest | | What was tried, and the bound |
|---|---|---|---|
| Mend the misses on 625 processes | 0 of 219 in three runs (real, scaled down) | met | [The shaper's common tick](a-devnet-that-keeps-time.md#the-common-tick) |
| `crowded-liar`: [checks-2](bugs/checks-2.md) and [verdict-15](bugs/verdict-15.md) | 72 of 126 members (simulated) | **missed** | [Four members' pieces overfill a rack](fewer-datagrams.md#what-bounds-the-rest) |
| The committee passes with many nodes on each interface | It does at full size if all are honest or 60% silent, and not against liars (real) | **missed** | [Six trials, and what a host can take in](a-third-of-liars-on-shared-hosts.md) |
| admitted-8 | 89% of the honest nodes in `rough` (simulated, scaled down) | **missed** | [What is left is the safety of silence](bugs/admitted-8.md) |
| storm-2 | Blobs of up to 650 kB (derived) | **missed** | [The honest uplinks cannot send more to everybody](bugs/storm-2.md) |
| verdict-21 | 99 of 100 members pass in a model, where none did | met | [Repeating a lost batch](bugs/verdict-21.md) |
| Half of 15 to 19 µs for a datagram | No trial saved over 5% (real) | **missed** | [Eight trials, and a flat profile](a-datagrams-cost.md) |
| A commitment in 15 ms on eight cores | 14.3 to 15.8 with GFNI, and 21 with AVX2 (real) | **missed** | [Prefetching, and the threads' scaling](commitment-speed.md#with-gfni) |
| A nearly empty blob in 50 MB | 15 to 17 MiB (real) | met | [Short columns](short-columns.md) |
| The same in 32 ms a slot | 68 to 146 (real, busy) | **missed** | [Where they go](short-columns.md#where-the-rest-goes) |
| A reader at 1 Gbit/s, from 0.72 s towards 0.27 | 0.37 to 0.41 s, and up to 0.72 for a first read (real) | nearer | [Wider windows; its one thread now takes 0.24 to 0.33 s](reads.md#a-fast-link) |
| A hostile slot twice as cheap to simulate | 1.2 to 1.5 times | **missed** | [No function has over 6%](simulator-cost.md) |

## Beside the others, and beside 0cca2d5f

| Target | Latest, real | | |
|---|---|---|---|
| The check in half the time of the fastest other library | about 0.25 with AVX2 | met | [The comparison](earlier-figures.md#the-commitment) |
| The commitment in half its time | 0.32 to 0.34 with GFNI, and 0.51 to 0.59 with AVX2 | met with GFNI only | [Ours codes and hashes twice the bytes](commitment-speed.md#with-gfni) |

Old and new took turns [on real processes](old-and-new-on-real-processes.md), and [in every scenario](every-scenario-old-and-new.md), scaled down.
