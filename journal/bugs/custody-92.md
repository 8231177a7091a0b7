# custody-92: a longer custody period keeps a node at 206 for old slots without a blob

**Shows.** The chain rejects 250 slots and stands still for an hour. Four new nodes then follow four slots with blobs, and one restarts with `custody_s` 7200.
It was at 206 for 135 and 144 s. With one peer stopped it was still there after 170 s, in both runs (real, with custody-85 to 88 fixed). It voted meanwhile.
The tester's runs took 0 s on 9ec772b1, and 12 and 14 s where peers remembered a full later hour. The tester traces it to c8cba8c8.

**Cause.** Peers learn of the old slots from the chain's decisions. They forget slots by count and not by age, so they still have these, and `reason_for_lack` says *unknown* or *absent*, never *expired*.

1. With all up, such a denial of a rejected slot ends the wait for that slot alone: `count_denials` does not set `show_expiry`. So `doubted_expiry` moves on to the next older slot, and the backlog stays at 1 through all 250.
   They take two places and 0.48 s each, outside the quiet time. The real folder shows the walk, as four new empty files a second. In virtual time it takes 111 s.
2. With one stopped, three unanswered attempts end that doubt, after about 40 s. But the first run has left empty files of columns for the newest old slots, which all had denied.
   `period::kept_since` takes the oldest of them for a kept band, so the slots from there on do not count as expired. The restart asks for them again and meets the stopped peer's silence, which sets `was_cut_off` in spite of the file.
   Peers that had not finished their own search say *unknown*, so nobody outweighs that silence, as in [custody-89](custody-89.md). The real backlog of 2 or 3 fits this: in the run that was inspected, the period's note had the start of slot 245.
   By reading, the wait lasts until the peer is back or those slots leave the new period.

The first guess was that peers had never heard of the slots, and were silent. That alone took 45 s in virtual time, and is not what the real runs show.

**Fix.** `reason_for_lack` says *expired* of a slot that the node lacks and that is older than its period, by both its clock and the newest slot's start. One round then stands for all older slots.
In the second case those answers outweigh the stopped peer, so `kept_since` was left as it is. The tester's script took 2 s, and 1 s with a peer stopped (real, one run each).

To let any denial of a rejected slot stand for older ones would bring back [custody-77](custody-77.md), by reading: a slot without a blob says nothing of those before it.

**Test.** `a_longer_period_does_not_wait_for_each_old_slot_without_a_blob` and `a_longer_period_does_not_wait_for_a_stopped_peer_on_slots_that_all_had_denied` failed before.

**Cost.** After a standstill, peers may still have blobs whose custody has ended. The node seeks those, and no longer waits for them.

**Found by.** A tester, on real processes.
