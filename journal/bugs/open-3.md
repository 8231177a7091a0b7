# open-3: one altered byte lost a sole holder's log of pieces

**Showed.** A member streamed a blob, voted `held`, and was killed before the deadline. With one byte of the manifest in its file altered, nobody could read the
accepted blob (real).

**Cause.** A streamed blob is at first a log of its pieces, which had no parity and one copy of its header and manifest. So did its magic, each batch's length and index, and most pieces.

With under 256 validators, `held` rests on the node's own band of columns, which had no parity either. One altered byte made the store refuse all of it.

**Fix.** A whole log, and a band that is a blob, end with [the trailer of parity](custody-23.md), which goes with their last sync. It covers every byte, whatever it means. A load writes a damaged band anew. Both forms of a blob's file
are now read by one function, so a log too is read around a bad sector, and a signer's read repairs what the store's does. A log of an earlier version is read as before, and takes a damaged manifest from the slot's band files.

To write only the manifest twice lost: it leaves the batches uncovered.

**Test.** `crates/store/tests/stories/damage.rs` alters bytes and sectors in each region of all three forms.

**Cost.** That of [custody-23](custody-23.md). A band's parity is computed at once, before the verdict. A band that an earlier version wrote stays without parity for its hour, and bb811bb2 takes a band with parity for damaged.

Parity adds at most 14 ms of CPU time before a `held` verdict on 32 MiB, so it was left there:

| Form | Requests | Before 6f11ca2a | With it | The last request, before and with it |
|---|---|---|---|---|
| A log of pieces | 64 | 32 ms (28 to 39) | 38 ms (27 to 42) | 1.3 and 1.9 ms |
| A file of columns | 32 | 31 ms (29 to 45) | 45 ms (37 to 50) | 2.2 and 4.2 ms |
| A band that is the blob | 1 | 50 ms (37 to 118) | 64 ms (54 to 134) | all of it |

These are medians and ranges of 21 runs (real): user and system time in `Store::execute` on a real folder, until the blob is durable. The store of each commit was optimised without link-time optimisation or overflow checks.
The machine was a busy AMD EPYC with GFNI and AVX-512. Processors without those were not measured, nor was the wait for the disk.

**Found by.** The project's own records, and then a tester, on real processes.
