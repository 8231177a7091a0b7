# The own chain says what was published, and sources only prove it

## The problem

After the hour, a gateway gave 503 for any payload that its own archive lacked. A rollup's new node could sync only from a copy of somebody's archive folder.

The first design asked sources by the ordinary `/get`, and checked the digest. That shows what a payload is, and not that it was published, so a source could have a follower serve a withheld batch ([gateway-77](bugs/gateway-77.md)).
It also closed no gap, so a follower never gave a 404, and a copy had no proof.

## The design

The consensus client gives old decisions, and all else is checked against the accepted header. A proof of the table makes the slot's record. A manifest and whole columns give the bytes.
What a follower keeps is then an ordinary archive, and sources are one more place to read from, beside the custodians. So proofs, listings, audits and mending needed no new rules, and `copies/` went.

The other options lost by argument.

| Option | Why not |
|---|---|
| A digest, and the record's listing of it | A builder can list a withheld digest over other bytes, which a source then supplies. |
| Records from two sources that agree | Either may lie, and no header names an earlier one. |
| Believe the votes in a source's proof | 60% may collude, and votes do not show that a slot had no blob. |
| Ask for old decisions in `missing` | A client that was written for the last hour may fail on them. A new field is ignored. |
| A proof of each payload, by `/proof` | A third more bytes, work for the source, and the follower could not make the proofs of neighbours or mend a segment. |
| Keep the evidence and segment 0 of every slot, to prove its table | 4 GB a day with full blobs. The table's own columns and the decision take 1.2 GB (derived). |

Votes of old decisions are verified only when a proof needs them. At 20 ms a slot, a million slots would take over five hours of CPU (derived).

## What no source can give

A spoilt column has no proof short of half of the extended grid, which nobody keeps after the hour. So a builder who spoils its table leaves a late follower a gap, and a false listing is refuted only by a source that kept the bytes.
Both end in 503. To keep such blobs whole would let a builder force 32 MiB a slot on every archive.

A gateway whose ledger begins late goes back to `history_from`, which is 0 unless it is set. To stop at the sources' own beginning would let a source cause a 404.

## Results

In `tests/history` a follower derives every batch beside a source that denies, garbles, pads, cuts short and stalls (real, scaled down). The gateway's hard cases add forged blobs, another slot's parts, half a table and a false listing that is filled in (simulated).

`tests/history --full` times a new follower's gets of 120 batches of 1 MB, from when its gaps are closed (real, on loopback, three runs each, with another test on the other half of 32 cores). The goal was 100 MB/s.

| | One get at a time, MB/s | Eight at once |
|---|---|---|
| As first built | 51, 52, 51 | 104, 99, 104 |
| With read-ahead, and a check that makes no proof | 104, 106, 88 | not measured: the runs were cut off |

The two changes were not measured apart. An archive in memory gave the same rates, so the disk is not the limit. Keccak alone would allow about 400 MB/s for one get at a time (derived).
Before the changes, 40% of a follower's CPU was page faults and unmapping, since [every block of 128 KiB is mapped anew](gateway-memory.md). Buffers that are used again are the next thing to try.

### Hashing ahead, and memory that is used again

A get must hash its payload before it sends any. Keccak took 2.4 ms for each MB in a profile, so one get at a time could not pass 410 MB/s, and a get took 6.5 ms. The rest was page faults, two misses in the archive, and a wait for a core at each hand-over between threads.

Now a get also puts together and hashes the next two payloads of its blob, if they have at most 2 MiB, so the next get only sends. And a gateway's allocator uses blocks of under 1,200 KiB again, in four arenas.
The roofline is then the follower's CPU of about 10 ms for each MB, over its cores, and the client's 1.2 ms.

*Real*, on loopback, one get at a time, 120 MB from two sources of which one lies. Builds and settings took turns on shared cores. The load is the machine's, which has 32 cores.

| Load | Build | MB/s | Page faults |
|---|---|---|---|
| 53 to 63 | 752f4551 | 141, 139, 132 | 138,000 |
| 53 to 63 | **As it is** | 199, 223, 303, 237 | 23,000 |
| 77 to 112 | 752f4551 | 49, 52 | 138,000 |
| 77 to 112 | Only the higher threshold | 87 | 50,000 |
| 77 to 112 | Only hashing ahead | 103, 94 | 127,000 |
| 77 to 112 | Both, with glibc's own number of arenas | 146, 134 | 45,000 |

The runs at a load of 77 to 112 had a raised priority. `tests/history --full` itself, which now times three followers, gave 95, 101 and 147 MB/s, and then 118, 120 and 102, at loads of 50 to 87. With eight gets at once it gave 220 and 180.
So the new build is 1.4 to 2.3 times as fast as the old beside it, but on overloaded cores its worst run is still under 100 MB/s. No run had idle cores.
The nearest to that was one run of `tests/history --full` on a release build of ed0ae3d2, at the highest priority beside simulations: **169, 152, 163 MB/s,** and 312 with eight gets at once.

A higher threshold for trimming alone saved no faults. An archive in memory gave the same rates as one on disk. With glibc's own number of arenas, the higher threshold [cost memory](gateway-memory.md).
A source that was slow on purpose could still set the pace, until [gateway-88](bugs/gateway-88.md).
