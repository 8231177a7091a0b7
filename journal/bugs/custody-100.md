# custody-100: a lost slot is never sought again, while peers keep silent on unsure ones

**Shows.** A node has counted an accepted slot as lost, and is unsure of four rejected slots on which no peer answers. Peers then serve the lost slot again, and ten minutes later the node still lacks its lines (in virtual time).

**Cause.** Both kinds wait in the queue of doubtful slots, which has two places. Unsure slots went first. An unanswered attempt lasts longer than the wait for the next, so one of them was always due.

**Fix.** A lost slot ranks with the unsure ones, and whichever has been tried least goes first.

**Test.** `unsure_slots_do_not_starve_a_lost_one`.

**Found by.** Seed 1196 of the store's 10,000 histories.
