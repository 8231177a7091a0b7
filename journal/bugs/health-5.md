# health-5: changing the timing by the manual makes every node unready

**Showed.** From 12 s to 3 s, restarted validators answered 200 in none of 524 looks, and no put was confirmed until the chain sped up. From 12 s to 6 s, puts went on.

**Cause.** There were two. `slot_ms` is only the least time between slots, but health and puts took any longer gap for a silent chain. And the manual had the chain keep its long notice beside processes with a short one.
That breaks the rule that a slot is announced no sooner than its notice. A node cannot tell it from a slow clock, and a builder drops an offer two of its own slots after it came.

**Fix.** Health and a put's waits go by the chain's *pace*: the shorter of its last two gaps, and a minute at most. That also serves the way to longer slots. The manual has the chain give the shorter notice first.
A 404 and a report on the chain's progress still go by `slot_ms`.

From 12 s to 3 s in the new order, validators answered 200 in all 556 looks, and 5 of 5 puts were confirmed. In the old order the puts were confirmed too, but validators stayed at 206 for the early announcements (real, one run each).

**Cost.** On a chain that is slower than its `slot_ms`, a silent client shows that much later. After two long gaps in a row it can take a minute. A chain that slows down is called silent for part of its first two long gaps.
Some gets of what was never published get 503 and not 404 until the chain has sped up ([gateway-93](gateway-93.md)).

**Rejected.** To let each validator set name its timing changes the protocol and every consensus client. To excuse early announcements would hide a slow clock.

**Test.** `shorter_slots_by_the_manual`, which now follows the new words with all processes and a put, and `puts_go_on_while_the_chain_has_yet_to_shorten_its_slots` in `crates/gateway`. Both failed before. The old order stays open, and `a_node_that_gets_shorter_slots_before_its_chain_does_not_blame_its_clock` in `crates/chain-view` is marked.

**Found by.** Three testers, on real processes.
