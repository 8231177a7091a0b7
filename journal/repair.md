# Repair that gets there

**Problem.** Repair had fixed timeouts, one queue for all slots, and no way to a line but its own band and the lines that cross it. Slow disks looked like empty ones
([custody-56](bugs/custody-56.md)), hopeless slots starved real ones ([custody-57](bugs/custody-57.md), [custody-60](bugs/custody-60.md)), and readable blobs were not repaired ([custody-62](bugs/custody-62.md)).

| Question | Chosen | What lost, and why |
|---|---|---|
| What does a live slot do to an attempt? | It pauses it, with its cells and its clock. | To end it makes no load count that outlasts the time between live slots, and writes a wide band anew each time. |
| How long does it wait? | 1.5 s, doubling up to 24 s with each unanswered attempt, and at least 6 s once a peer says "busy". It does not wait for peers that have all answered. | One long timeout makes every hopeless slot cost that. A timeout learned from other slots is the colluders' to set. |
| Who goes first? | Three queues: slots that have not failed, unanswered ones, and doubtful ones. Each gets a place, and the last two never have all. The newest slot is first. | Strict priority lets slots on which nobody answers starve those whose old disks have come back. |
| When is a slot lost? | After three attempts that tried every way, in which nobody was busy and four fifths answered, by heads and by stake. That is the reader's share for 60% colluders. | A fifth who say "absent" can be one other empty disk. To need everybody lets one dead validator keep every node unready. |
| When does it fetch the whole blob, or seek holders? | For an accepted slot: at once after a restart or damage, and otherwise once the slot is two minutes old. | At once for all: where only a holder has the blob, thousands would ask it, and halve the uplink of its handover. |

Among six validators, with twelve slots to fetch and slots of 5 s (*simulated*, one run each):

| New disks | The others' reads take | Ready after | Before |
|---|---|---|---|
| 2 | 2 s | 28 s | failed the test |
| 5 | 2 s | 54 s | failed the test |
| 1 | 8 s | 119 s | failed the test |

## Persistence needs a brake

**A wrong guess** was that to keep trying costs little. A fetch asks more peers the worse the answers are, so behind full interfaces the patient repairs kept the queues full, and did worse than those that gave up.
A repair now pays for each unit that it asks for. It has four for each unit that a first attempt needs, fewer in later attempts, four for each that comes, and 32 a second. Requests to a busy peer are free.

These are the custodians, of 161, that failed an audit at 12, 36 and 60 s in `crowded-repair` (*simulated*, one seed):

| Packets a second for each interface | bb811bb2 | Patient | Patient, with credit |
|---|---|---|---|
| 3,000 | 161, 136, 55 | 159, 159, 146 | 159, 0, 0 |
| 3,600 | 145, 14, 7 | 157, 155, 155 | 120, 0, 0 |
| 4,200 | 11, 2, 0 | 0, 0, 0 | 0, 0, 0 |

## When a wait ends

This is the rule of 4bc85499. [Readiness no longer goes by it](readiness.md) for rejected slots.

**Problem.** A slot that is rejected or undecided may have a blob or none. Four rules in turn said when a node may stop waiting for one, and each left a way to lose it ([custody-73](bugs/custody-73.md), [74](bugs/custody-74.md), [80](bugs/custody-80.md), [83](bugs/custody-83.md)).
They all took an answer that shows nothing for a denial: silence, or "absent" from a disk that was not there.

**The rule** (`archive/denials.rs`). Only those who *would know* can deny a slot. A node whose folder is newer than the slot, or whose file was damaged, says *unknown*. Where one band is a blob, the wait ends when all have answered,
or when those who would know outweigh the silent, by heads and by stake. A first few stand for all if four fifths of them answer and most would know. In a larger network one who would know is enough.
The last 5% are not waited for in a network that has accepted nothing yet ([custody-85](bugs/custody-85.md)), nor 5% of the stake if most of it would know ([custody-86](bugs/custody-86.md)).
Once a manifest shows that an awaited slot had a blob, the node seeks the whole of it if need be, as for an accepted one.
The same rule holds for a new disk, after a restart, and for a running node. The folder keeps the outcome (`store/src/lacks.rs`), so a restart changes nothing.

| What lost | Why |
|---|---|
| Wait for everybody | One stopped peer and one empty slot keep a new disk unready for an hour. |
| A share of all answers | Five new disks of six make any share. In a large network too: the histories found 63 new disks ready without the blob of a holder that was away. |
| Only nodes that were running would know | After everything has stopped, one validator that stays down keeps all unready. |
| Let silence confirm no expiry that the folder has noted | Peers with the shorter period may never have heard of those slots, so a rolling lengthening stalled at its first node (real). Three attempts still do. |
| A majority in large networks too | Silent colluders and one withheld blob would make 10,000 nodes unready. No single disk matters there. |

**Cost.** While half of a small network is silent, by heads or by stake, each slot without a blob keeps the rest at 206, until enough answer or the slot expires ([custody-90](bugs/custody-90.md)). They still vote and serve.
So it does a new disk among three validators of which one is down. A slot from before every validator's folder needs an answer from 95% or from each ([custody-89](bugs/custody-89.md)): beside one stopped peer, four new folders on an idle chain were still at 206 after seven minutes (real). bb811bb2 takes *unknown* for silence, and its own new disks still say *absent*.

**What no rule can tell.** If most validators never had a blob, the chain has not accepted it, and all who have it are away, the rest see just what an empty slot shows. They say 200 ([custody-94](bugs/custody-94.md)). A small network then asks everybody, and asks the silent again when they are back ([custody-93](bugs/custody-93.md)).
A folder that is restored from a copy likewise cannot tell that it once had more. So the manual replaces disks only while all nodes are up.

A suspicion was that decisions, which `Adoption::before` passes on at once, could start a repair in a folder that had yet to be judged. They cannot: `decisions_on_slots_that_were_never_announced_change_no_file`.
