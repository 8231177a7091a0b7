# Two signals in place of one

**Problem.** `/health` answered two questions: "can this node take traffic?" and "may I destroy the next disk?". For a rejected slot they conflict. An empty slot beside a stopped validator looks just like a blob
whose keeper is away, so every rule gave either a false 206 ([custody-89](bugs/custody-89.md), [90](bugs/custody-90.md), [97](bugs/custody-97.md)) or a false 200 ([94](bugs/custody-94.md)). Two of their tests provably could not both pass.
[The rules](repair.md#when-a-wait-ends) had grown to eight flags and five counters.

**Chosen.** Readiness waits for accepted and undecided slots. It waits for a rejected one only if the node has called it "available", or may have missed it and a peer has sent cells. Any other rejected slot that it may have missed is *unsure* until peers
have denied it. The procedure for replacing disks waits for `unsure_slots` too. The search is one state machine of six stages (`archive/search.rs`).

| Option | Outcome |
|---|---|
| Ignore rejected slots altogether | Lost by reading. Promise 5 covers them, and replacing all disks in turn would lose them with every node up. |
| Unsure until every validator has answered | Lost by reading. With one validator down for good the metric is above 0 after any missed slot, and a large network cannot ask everybody. That was a wrong choice, and [custody-98](bugs/custody-98.md) has reversed it. The rule of those who would know now gives only `searching_slots`. |
| Count a slot once its header is known | Lost by reading. A builder can publish a header and withhold the blob, which brings custody-90 back. |
| Count an offer for good, or at a node that was up and heard its peers | Lost by reading. Colluders can send a few cells of a withheld blob, and would make every node unready. An offer lapses after three attempts without a line, and the slot is then unsure. |
| Count a denied slot as unsure while a peer that was silent is back | Built, and dropped before its commit. With 2% loss every lost answer looked like a return, and among 40 validators the metric was still 3 after 48 s (simulated). |

The last trial found a fault. A peer that came back during an attempt was not asked again for hours, since the end of that attempt overwrote the time of the next. It is now asked within a slot.

**Gain.** Four new nodes on a chain with 290 rejected slots are ready within two slots (simulated), where they took about 140 s (real).

**Cost.** A new disk may say 200, then 206 while it fetches a rejected blob, and then 200 again. A script that waits only for 200 can lose rejected blobs if it replaces all their disks within an hour.
A node forgets its own "available" at a restart, and the slot is then unsure until a peer sends cells.

**A wrong guess** was that most of the code would go. Undecided slots and the metric both still need denials. What went is the exception for a launch, the reopening of other slots' denials, the suspension of a wait, and two of the folder's four kinds of note.
