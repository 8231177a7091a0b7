# custody-93: nodes stayed at 200 without rejected blobs whose keepers were back, or had never been asked

**Showed.** The chain had rejected three blobs. Their one keeper stopped, and the other 19 validators got new disks. Two slots after the keeper's return, nodes said 200 without the blobs.
Four rich validators likewise went without blobs that eight poor ones had once a cut had healed (both in virtual time). Two rich validators of six did so for over a minute after the others had restarted (real; 18 s with the fix).
To replace a keeper's disk then, as the manual allows, would have lost the blobs.

**Cause.** [custody-85](custody-85.md) and [custody-86](custody-86.md) end a wait without the last few, and count on later attempts. But those come after 2, 14, 98 and 686 s, and each asks three validators, drawn by stake.

**Fix.** With under 256 validators, the attempt after a wait has ended asks all who have not denied the slot. One that is silent then is asked again as soon as it speaks (`archive/absentees.rs`).
If lines come, the node waits once more for the other slots that were denied ([custody-80](custody-80.md)).

**Tried.** To ask only those who had been silent missed the poor, whom no draw had picked. To put a woken slot at the front of its queue lets peers that come and go starve the oldest slots, by reading.
To say 206 at each return would let any cheap key make all nodes unready, by reading.

**Test.** `new_disks_fetch_rejected_blobs_once_their_keeper_is_back` and `rich_validators_fetch_what_only_poor_ones_have_once_those_are_back` failed before.
`a_validator_that_starts_late_makes_nobody_unready` guards against a false 206.

**Cost.** In such a network, a slot without a blob costs each node one request to each peer. A peer that speaks, but never of that slot, keeps the two places for doubtful slots busy; slots that are awaited or tried less go first.
The node says 200 until the first lines have come ([custody-94](custody-94.md)).

**Found by.** Reading the costs of custody-85 and 86 against the promises.
