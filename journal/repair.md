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
