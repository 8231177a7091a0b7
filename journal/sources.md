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

### A higher threshold for mapping, tried and not kept

*Real*, one get at a time, with one build of the `fast` profile. The settings took turns, on shared cores.

| Thresholds: mapping, trimming | MB/s | Page faults, median |
|---|---|---|
| **128 KiB, 128 KiB, as it is** | 155, 156, 164 | 139,000 |
| 2 MiB, 128 KiB | 185, 186, 187 | 63,000 |
| 2 MiB, 2 MiB | 186, 205, 208 | 34,000 |
| 2 MiB, 8 MiB | 180, 188, 215 | 23,000 |

The release build of cdf84e4e gave 142 MB/s in one run of `tests/history --full`, and 274 with eight gets at once. The second row, with fewer copies too, gave 98 in one run beside compilers and other tests.
So the machine's load moves the rate by more than the threshold does, and no run had idle cores. The change was left out because its [cost in memory](gateway-memory.md) was not measured by itself.
