# Figures of earlier protocols

These tables were the page on performance until [one command](../tools/figures/write) came to write [the present ones](../docs/performance.md). They mixed five
commits, and gave the main number three ways. Unless a section says otherwise, they are of a network that trusts silence, on links of 25/50 Mbit/s.

## With silence trusted

**Simulated at full scale** on the built-in world: 10,000 nodes, a 32 MiB blob and a builder at 500 Mbit/s. A range is of three fresh seeds, and a single
figure is of one. Runs have one or two slots, and all but those with the present `worst` are from a few mends before it. All are from before pings went in trains: [what that cost](cost-of-the-fixes.md) has the newer figures, among them 1,447 ms for `calm`, since a count allows for crashes. [The journal](fourth-protocol-runs.txt) has every run.

| Scenario | Committee p99, ms | Its ground | All honest nodes: p99, ms | On time, at worst |
|---|---|---|---|---|
| `calm` | 1,098 to 1,103 | counted | 1,432 | 100% |
| `hostile-worst` | 3,314 to 3,325 | silence, confirmed by 11.8 s | 3,948 | 99.1% |
| `hostile-boycott` | 2,847 to 2,981 | silence | a miss | **98.9%** |
| `hostile-liar`, `-silent`, `-turncoat`, `-corrupt`, on an earlier schedule | 2,781 to 2,799 | silence | 3,806 | 99.7% |
| `attack-drip-thin-view` | 2,972 to 3,028 | silence | a miss | **92%** |
| `attack-incite`, `attack-band-bulk`, `attack-spent-rows`, on an earlier schedule | 2,918 to 3,143 | silence or counted | a miss | **78%, 68%, 6%** |
| `rough`, on an earlier schedule | 2,846 | silence | a miss | **90%** |
| `late-notice` | 2,804 to 2,813 | silence | 3,782 | 99.7% |
| `confirmed`, with the weaker `worst` before this one | 2,803 to 2,830 | silence, confirmed by 11.2 s | 3,786 | 99.5% |
| `mid-5000`, `mid-7500` | 2,906 to 3,057 | counted | 3,392 | 100% |
| `crowded-liar` | 3,085 to 3,169 | counted | a miss | **92%** |
| `deny-quarter` | 1,888 to 1,924 | counted | 2,213 | 100% |
| `deny-third`, with silence trusted or ignored | 2,811 to 2,901 | counted | 3,232 | 100% |
| `deny-some`, on an earlier schedule | 3,020 | counted | a miss | **20%** |
| `deny-silent` | 3,350 to 3,391 | silence | a miss | **3%** |
| `deny-most-small`, trusted or ignored | 2,445 to 2,522 | held | a miss | **4%** |
| `deny-most-small-worst` | 2,831 to 2,977 | held | a miss | **4%** |

The whole committee was on time in all of them. `crowded-liar` fails its check on the other nodes, and has since become worse: 34% to 65% of the honest nodes
are on time, and on one seed in three 2% of the committee missed ([checks-2](bugs/checks-2.md)). Since a count allows for crashes, 22% of the honest nodes and 95% of the committee are (one seed). `hostile-flood` and `hostile-slow` have no result at full scale with this verdict.
The mix that `worst` played until now takes 2,842 ms, where it took 3,126 before [subscriptions](subscriptions.md). We did not run the new mix against the old code.

**By size,** against 60% liars on the default links, with one seed each. What a node relays doubles below 8,192 validators and again below 4,096. There 25 Mbit/s are too few, and a
real node refuses to start on such a link.

| Validators | 2,000 | 3,000 | 4,000 | 4,200 | 5,000 | 6,000 | 7,500 | 8,000 | 8,300 | 14,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| Honest nodes on time | **0** | **0** | **0** | 100% | 100% | 100% | 100% | 100% | 100% | 100% |
| A node's upload in the slot, MB | 23.9 | 15.0 | 14.1 | 8.7 | 8.4 | 8.1 | 8.0 | 8.0 | 4.4 | 4.1 |

**The rest of this page is of the verdict before,** at 6963dec, and has not been measured again unless it names a later commit. It is simulated at full scale unless it says otherwise, with round trips measured between 39
cities. Its `worst` did not drip samples, which took it to 3.3 s. [The journal](second-protocol-runs.txt) has every run, and [the first protocol's figures](first-protocol.md).

## Against a dishonest majority

60% malicious and 5% down. Every check passed. Packets are those of the busiest slot, with about 5 million of the lab's audit.

| Scenario | Committee p99, ms | Committee on time | All honest nodes: p99, ms | On time | Million packets |
|---|---|---|---|---|---|
| `hostile-worst` | 2,728 to 2,735 | 100% | 3,774 | 99.9% | 78 |
| `hostile-flood` | 2,390 to 2,563 | 100% | a miss | **47.6%** | 247 |
| `hostile-turncoat` | 2,480 to 2,501 | 100% | 3,529 | 100% | 31 |
| `hostile-boycott` | 2,391 to 2,459 | 100% | 3,597 | 100% | 49 |
| `hostile-sleeper` | 2,443 to 2,454 | 100% | 3,070 | 100% | 27 |
| `hostile-corrupt` | 2,406 to 2,436 | 100% | 3,465 | 100% | 61 |
| `hostile-slow` | 2,433 | 100% | 3,867 | 99.7% | 68 |
| `hostile-liar` | 2,399 to 2,431 | 100% | 3,459 | 100% | 31 |
| `hostile-silent` | 2,403 to 2,418 | 100% | 3,442 | 99.9% | 17 |
| `hostile-boaster` | 2,337 to 2,375 | 100% | 3,058 | 100% | 34 |

In `hostile-flood` the committee is on time and half of the other nodes are not. The first protocol had them on time there.
They lack samples. A custodian sends 2.7 MB of repair and 1.6 MB for the roll call there, and repair goes before those samples, which is the likely cause.
Two of its three seeds ran for one slot.

## Other cases

| Scenario | Committee p99, ms | Committee on time | All honest nodes: p99, ms | On time | Million packets |
|---|---|---|---|---|---|
| `calm` | 1,087 to 1,093 | 100% | 1,444 | 100% | 14 |
| `crowded-calm` | 1,618 to 1,673 | 100% | 1,937 | 100% | 16 |
| `crowded-liar` | 2,781 to 2,812 | 100% | 3,408 | 100% | 28 |
| `rough` | 2,499 | 100% | 3,838 | 99.8% | 72 |
| `slow-disks` | 1,286 to 1,296 | 100% | 1,557 | 100% | 32 |
| `drowned-bands` | 2,857 to 2,902 | 100% | 3,756 | 99.9% | 43 |
| `drowned-builder` | 2,404 to 2,438 | 100% | 3,043 | 100% | 30 |
| `flooded-builder` | 2,501 to 2,550 | 100% | 3,143 | 100% | 36 |
| `flooded-members` | 2,419 to 2,447 | 100% | 3,045 | 100% | 42 |
| `squatters` | 2,398 to 2,420 | 100% | 3,047 | 100% | 95 |
| `deny-few` | 2,516 to 2,581 | 100% | 3,217 | 100% | 38 |
| `deny-some` | 3,377 to 3,427 | 100% | a miss | **46.4%** | 52 |
| `deny-silent` | 2,927 to 2,984 | 100% | a miss | **3.8%** | 22 |
| `deny-quarter` | 2,581 to 2,925 | 100% | a miss | **86.9%** | 44 |
| `few-1000` | 1,767 to 1,777 | 100% | 2,204 | 100% | 18 |
| `few-300` | 1,737 to 1,753 | 100% | 1,753 | 100% | 10 |
| `few-64` | 1,337 to 1,350 | 100% | 1,350 | 100% | 3 |

Nobody was fooled in any run, which includes `withhold`, `forged`, `victims`, `victims-third`, `drowned-deniers`, `flooded-deniers` and the attacks on victims.

## Targets

| Case | Target | Measured | |
|---|---|---|---|
| The worst `hostile-*` | 2.7 s | 2,728 to 2,735 ms | missed by 35 ms |
| The worst of the eight simple ones | 2.3 s | 2,563 ms | missed |
| `drowned-bands` | 3.2 s | 2,857 to 2,902 ms | met |
| `calm` | 0.95 s | 1,087 to 1,093 ms | missed |
| `calm`, a builder at 10 Gbit/s | 0.7 s | 775 to 779 ms | missed |
| `calm`, the blob 1% full | 0.5 s, 5 million packets | 666 to 678 ms, 7 million | missed |
| Liars, a builder at 10 Gbit/s | 1.35 s | 1,634 to 1,666 ms | missed |
| Liars, the blob a tenth full | 1.1 s | 1,337 to 1,355 ms | missed |
| Liars, 20,000 nodes | passes | 2,346 ms (one slot) | met |
| All honest nodes' p99 in `calm` | 1.6 s | 1,444 ms | met |
| The same against liars | 3.1 s | 3,459 ms | missed |
| Packets in `calm` | 15 million | 14.5 million | met |
| Packets against liars | 25 million | 31 million with the audit | missed |
| A node's mean upload against liars | 4 MB | 4.35 MB | missed |
| A real node at full size | 100 ms of CPU a slot, 20 MiB | 82 ms in `calm` and 164 against liars; 11 to 14 MiB | CPU missed |

Against 60%, 1.7 s go to seeding: the builder's link must carry the blob three times, since two thirds of it reach nobody useful.
Three hops and the weakest band take until 2.3 s. Against `worst` the rest is waiting for the turncoats' last truthful "not yet".
A small blob waits for the manifest, which does not shrink with it ([journal](direct-seeding.md#a-small-blob)).

## The edges

Against liars, one slot each. The committee was on time in all of these but the last.

| | Committee p99, ms | All honest nodes on time |
|---|---|---|
| 3% loss, and views of 80% | 2,526 | **97.9%** |
| A builder at 400 Mbit/s | 2,745 | 99.9% |
| A builder at 300 Mbit/s | 3,443 | **91.6%** |
| A builder that starts 1 s late | 3,306 | **92.2%** |
| A builder that starts 1.2 s late | 3,518 | **70%** |
| 5,000 nodes | 2,408 | **13.4%** |
| 70% malicious | 3,514 | **73.7%** |
| 75% malicious | a miss | **0%** |

## Other timings, and 128 MiB

These are on default settings, with silence ignored. Each is **simulated at full scale** against `ruthless`, with 5% crashed, for one slot of one seed:
`larkspur sim FILE --slots 1 --until TIME`, on a measured world. The runs end with the verdicts, so they hold no audit.

| Scenario | Blob | Slot, deadline | Colluders | Links and builder, Mbit/s | Committee p99, ms | All honest nodes: p99, ms |
|---|---|---|---|---|---|---|
| `short-slots` | 32 MiB | 6 s, 3 s | 33% | 25/250, 500 | 1,470 | 2,244 |
| `big-blob` | 128 MiB | 12 s, 4 s | 33% | 25/250, 2,000 | 1,795 | 2,539 |
| `late-deadline` | 32 MiB | 12 s, 9 s | 60% | 25/50, 500 | **A miss:** 123 of 143 members are on time, at a median of 8,462 | |

These runs are from before `ruthless` gained its bribes and decoys.

**128 MiB every 6 s,** with a deadline of 3 s, has passed only scaled down (`big-blob-short-slots`). With `colluders_max` = 0.34, a node demands 36/44 Mbit/s for it, and a builder 1.3 Gbit/s (*derived*).

## Beside other designs

Committee p99 in ms, with the full blob. Every run is one slot of seed 7 at ac3eeab, simulated at full scale, and shares the manifest, the
sampler and the roll call. Only the first row is in the code today.

| Seeding | `calm`, builder at 0.5 Gbit/s | 1 | 10 | `hostile-liar`, 0.5 | 1 | 10 |
|---|---|---|---|---|---|---|
| **Strands** | **1,090** | **817** | **772** | **2,417** | **1,541** | **1,356** |
| Direct: every piece is new, and goes to one relay | 1,801 | 1,086 | 886 | none on time | 97% on time | 2,664 |
| PANDAS's eight copies of the extended grid | 1,801 | 1,086 | 886 | none on time | 2% on time | 3,378 |
| PANDAS's single copy | not run | not run | not run | not run | not run | none on time |

The PANDAS rows have its policies of seeding, and our exchange between custodians, which pushes where PANDAS asks and so saves it a round trip. They
leave out its rows. A builder then sent from one thread ([it has more now](builder-threads.md)), so it used only about 1.5 Gbit/s of the 10. That held back
the direct rows most.

Direct seeding won only with a blob under 5% full and a builder above 1 Gbit/s, and then by 30 to 110 ms, so it was [removed](deletions.md).
[Its journal entry](direct-seeding.md) has the other sizes, and [seeding.md](seeding.md) has tiles, which lost by a second.

## The commitment

These are real times in ms for 32 MiB, on eight threads of an idle AMD EPYC with AVX2 and without AVX-512. Each is the range of three runs' medians.
To check is to verify enough coded data to hold the blob, and that every reader gets the same one.

```sh
RAYON_NUM_THREADS=8 cargo run --release --manifest-path tools/commitments/Cargo.toml
```

| Library | Coded size | A part shows that the encoding is right | Commit | Check |
|---|---|---|---|---|
| **Larkspur** | 4x | yes | **21 to 22** | **11 to 12** |
| `commonware-coding` 2026.9.0, Reed-Solomon with BLAKE3 | 2x | no | 38 to 42 | 46 to 49 |
| The same | 4x | no | 55 to 60 | 68 to 82 |
| The same with SHA-256 | 4x | no | 54 to 63 | 72 to 87 |
| `commonware-coding` 2026.9.0, ZODA | 4x | yes | 1,494 to 1,678 | 54 to 74 |
| `celestia-types` 1.3.0, four squares on four threads | 4x | no | 335 to 445 | 348 to 469 |
| `rust_eth_kzg` 0.10.0, with the cells' proofs | 2x | yes | 9,222 to 9,909 | 571 to 610 |

The target is half the time of the quickest other. The check meets it. The commitment meets it at the same coded size, with 0.35 to 0.41 of the time, and
[misses it](commitment-speed.md) against half that size, with 0.51 to 0.59. The last four rows are from other runs on such a machine.

## On real processes

**At full size,** with 10,000 processes on 245 machines, the committee's p99 was 1,692 ms in `calm` and 2,788 ms against liars. `hostile-worst` and
`flooded-builder` failed there. [The journal](full-size.md) has every run, and the causes.

**On one machine** of 32 cores, the full blob ran with eight validators in about 1.8 s ([journal](real-processes.md)). These are *real, scaled down*: the
committee's p99 in ms for seeds 101, 102 and 103, two slots each. Grid 64 is 1,250 processes, and grid 32 is 625. Every run passed, with all honest nodes on time.

| Scenario | dc1fd5fb | f4c723d, the verdict before |
|---|---|---|
| `calm --grid 64` | 1,347, 1,288, 1,604 | 1,860, 2,007, 1,632 |
| `hostile-liar --grid 32` | 2,760, 2,514, 2,740 | 2,467, 2,492, 2,467 |
| `hostile-worst --grid 32` | 2,682, 2,495, 2,782 | 2,427, 2,479, 2,472 |

**A member's true load.** In `larkspur devnet scenarios/real/member-load.toml --slots 1`, which is 640 processes, two members with three workers each, 250 Mbit/s and a stock kernel's
buffers held 32 MiB by 2,701 to 2,898 ms in three runs. Its nodes are in two regions ([journal](a-devnet-that-keeps-time.md#a-members-true-load)).

At the full size a node takes 102 to 116 ms of CPU before the deadline against liars, and 149 to 165 against `worst`. [The journal](node-cpu.md) has those runs, and the
baseline's. A builder [seeds at up to 7 Gbit/s](builder-threads.md#a-link-of-10-gbits).

## A gateway's reads

These are *real*, with full blobs, on loopback and about half of 32 cores of an AMD EPYC. Each is the range of three runs.

| What | Command | Result |
|---|---|---|
| Gets of 50 kB from another archive's newest blob | `tools/get-load --slots 2` | 4,810 to 5,894 a second |
| A follower's sync from a source, one batch of 1 MB at a time | `tests/history --full` | 88 to 106 MB/s |

Reads from the custodians at 20 times the writes do not slow the committee, but under attack they wait while a slot is being decided ([simulated](hot-gets.md#reads-and-the-committee)).
