# Giving up later

**The problem.** A member gave up 450 ms before the deadline, which is promise 2's room for a sync that stalls for 400 ms. A usual sync takes 2 ms. On a downlink of 100 Mbit/s, 300 ms are a tenth of the blob. With a deadline of 1 s, the margin
is nearly half of the time.

| Option | Why not |
|---|---|
| 150 ms for everybody | In `slow-disks` one sync in fifty takes longer, so every empty slot would have late verdicts (derived). |
| A multiple of the slowest recent sync | A quarter of such disks show none over 150 ms in 64 syncs, and would leave about 360 ms (derived). It gains little, and is sometimes late. |
| **All or nothing, by a run of syncs of at most 50 ms** | Chosen. Such a disk has a run of 64 three times in a million (derived). |

One slower sync, a failed one or a verdict that waits behind other writes raises the run to 256. The record is lost with the process, so a new member times 64 syncs in its first notice.

Even then the room is taken only where it can win a vote: while the member is about to finish, or where 450 ms are more than a sixth of the deadline. A member without a header never takes it.

## On a real disk

One virtual disk, shared with eight compilers, at a load of about 100 on 32 cores.

| Measure (real) | Before | After |
|---|---|---|
| 12 validators, 60 withheld slots of 2 s, deadline 1 s: members' verdicts that were late | 0 of 666 | 0 of 666 |
| Their median and their latest, in ms | 561, 601 | 842, 888 |
| 16,307 syncs in 15 minutes: those that would have missed their margin if every one were a verdict at the last moment | 11 | 11 |

In that trace the median was 1.8 ms and the longest 976 ms, and 31 syncs took over 150 ms. The rule allowed the short margin for 13,929, and the longest of those took 138 ms. Each of the seven spells of stalls began with
a sync of 52 to 138 ms, which withdrew it. So the 11 that were over 450 ms are late under both rules. Seven spells are too few to say that a disk always warns.

## What it costs

Promise 2 now has room for 400 ms only on a disk that has stalled lately, or for a member that is not about to finish. Colluders can hold a member in that state, by letting its count pass or by feeding its stream.
If its disk then stalls for over 150 ms without warning, its "unavailable" is late. The chain reads that as the same, and no vote is signed after the deadline.
