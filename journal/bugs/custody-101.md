# custody-101: after a failed save, pending slots keep unsure ones from being settled

**Showed.** A node's latest save has failed, and it waits for two accepted blobs that honest peers lack while 60% keep silent. Peers would deny its unsure slots, but ten minutes later `unsure_slots` is still above 0 (in virtual time).
The node is unready meanwhile in any case. No answer is wrong.

**Cause.** Until a save succeeds, old slots have one place for a repair. Pending slots go first, and their unanswered attempts last longer than the wait between them, so two of them keep that place for good.
That breaks the rule in `archive/upkeep.rs` that each queue gets a place. By reading, the next save that succeeds ends it, and any new blob brings one.

**Fix.** While the latest save has failed, doubtful slots have a place of their own, so such a node fetches at most two old bands at once. To have the queues take turns at one place was tried, and left the test failing.

**Test.** `pending_slots_do_not_starve_unsure_ones_after_a_failed_save`. The judge of the other histories no longer excuses it. The figure that it judges is now called [`searching_slots`](custody-98.md).

**Found by.** 7 of the store's 10,000 histories, once their judge demanded that unsure slots return to 0.
