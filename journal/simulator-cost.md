# A cheaper simulator

**Problem.** One slot of `hostile-ruthless` at full scale took 1,296 s of CPU and 20 GB: 12 µs for each of 111 million datagrams. Simulations were
two thirds of CI. The aim was half of that, with every trace hash unchanged. **It was missed: a hostile slot is 1.2 to 1.5 times cheaper.**

All times are real CPU seconds, on a busy AMD EPYC with AVX-512, built with `--profile fast`. Load moves a run by a fifth, so only the pairs that ran
side by side are good to 5%. Each pair has one trace hash.

| Simulated | Before | After | Memory, GB | Side by side |
|---|---|---|---|---|
| `hostile-ruthless`, full scale, one slot cut at 4.1 s | 1,296 | 1,053 | 19.8 to 18.1 | no |
| `hostile-ruthless --grid 64`, one slot | 53.8 | 35.3 | 0.57 to 0.54 | yes |
| `attack-late-decoy --grid 64`, silence trusted | 35.8 | 27.1 | 0.73 to 0.64 | yes |
| `few-300`, one slot, with the memo and the calendar alone | 445 | 294 | 21.9 to 9.7 | no |

Seven more scenarios kept their hashes at grid 16. They have racks, detours, stalls, moves, readers and squatters.

## Where the time went

BLAKE3 had 19% of the full run, allocation and copying 17%, and mailboxes 9%. In `few-300` it was hashing 26%, coding 12% and fresh pages 9%: each node
has a band of 128 columns, each is a member that streams 32 MiB, and each built the same lines. The rest is some hundred functions that wait for memory.
A host runs for 5 ms of virtual time, and has left every cache by its next turn.

## What was changed

| Change | Gain |
|---|---|
| **A memo** (`grid::memo`). The first node to check a piece, a page, cells, a manifest or a line does so, and others with the same bytes get the result. | With the calendar, 16% to 34%, and over half of `few-300`'s memory. |
| **A calendar.** Packets and their payloads lie side by side by their window of arrival. Each had taken a lock, a heap and memory of its own. | Not timed alone. |
| **MACs sixteen at a time,** at a window's end. The packet carries a receipt, which spares its receiver the same hash. | Their share fell from a fifth to 3%. |
| A count sorts its groups' sizes once. | It fell from 6% to about 2% of `hostile-ruthless --grid 64`. This is not in the table above. |

Every hash is still computed from the real bytes, but once. Bytes that differ in any way are checked for themselves.
`a_run_with_forgers_is_the_same_when_every_node_computes_every_hash_itself` turns the memo and the receipts off, and compares all records.
A real node has no memo.

## What lost

| Trial | Result |
|---|---|
| MACs in the memo's table | A look-up misses the cache, and the sender's hash remained. |
| A stack of freed blocks before mimalloc, so that short-lived ones stay in the cache | 3% to 4%, for 200 lines of unsafe code. |
| A set of a member's active sources, in place of a scan (d7543042) | Nothing at grid 64. The scan's cost had been a pointer to each request. |
| Running each region for longer than a window, as its distance from the others allows | Not built. A world with round trips of 80 ms has windows seven times as long, and that gained only 30%. |
| A stand-in for the MAC, as a quick mode | Not built. It could gain 3% now. |

The wrong guess was that the simulator's own structures were the cost. What is left is the nodes' own state, at about 4 µs a datagram with 1,250 nodes
and 9 with 10,000. No function has over 6%. Fewer datagrams would gain more than anything here.

## A second profile

It found a search through a band's hundreds of lines for each answer and each audited pair, which had 15% of `few-64`. A node that holds the blob also hashed
its header after every input. Both are gone. They were timed together with three trials: a table of timers of half the size, no read of a numbered address
book, and hosts that run in alternate directions. Each pair ran once, side by side on a busy machine, and has one trace hash.

| Simulated, one slot | Before, in real seconds of CPU | After |
|---|---|---|
| `few-64` | 45 | 37 |
| `hostile-ruthless --grid 64` | 55.7 | 55.1 |
| `eclipse --grid 64` | 38 | 43 |
| `hostile-liar`, full scale, silence trusted, cut at 4.1 s | 489 | 490 |

Only the small network gains, so the three trials were dropped. **A hostile slot is no cheaper.**

## A profile of memory

512 MiB for 10,000 nodes needed a leaner simulator. A sampled heap of `hostile-ruthless` at full scale, cut at 4.1 s, had 17.3 GB live, and nothing over a tenth of that:

| What | GB |
|---|---|
| Datagrams that nodes keep: pages, and each piece once for each hop | 1.8 |
| Handles to pieces and pages, in stores and queues | 2.2 |
| Members' trees, bitmaps and sources | 3.8 |
| Requests for samples that custodians hold | 1.4 |
| Colluders' plans | 1.0 |
| Packets in flight; tags against replays; parity of members' drafts; manifests | 1.0; 0.8; 0.8; 0.6 |

What grows with the blob is the first two rows and the manifests, so those were changed. A piece or a page is now a pointer and a hop, of 16 bytes. Nodes share them across
hops, and share a manifest through the memo from the moment that they decode it. A lane's store no longer doubles just as it is complete, and colluders free their plans.

| Simulated, one slot | GB before | After | Trace |
|---|---|---|---|
| `hostile-ruthless --grid 32`, version 1 | 0.34 | 0.29 | the same hash |
| 512 MiB to 10,000 homes, scaled to grid 64 | 1.96 | 1.42 | differs: it also has the rules of [answering less](answering-less.md) |
| The same at grid 128 | not run | 3.80 | |

At full scale the resident peak is now 19.2 GB for that `hostile-ruthless`, and 11.0 for a whole slot of `bft`. Neither has a like run from before: the profiled one peaked at 22.4 under another allocator.

A straight line through the table's last two rows gives 39 GB and 65 minutes of CPU at full scale (derived). That run was not made. **Nothing here makes a slot quicker.** The profile of time is as flat as
before, with 7% in the coding kernel at its top.
