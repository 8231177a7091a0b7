# stake-3: the richest member was too busy sending to read its yeses

**Showed.** In `staked-poorest` the richest validator, with 20 of the 257 honest seats, said "unavailable" with 444 yeses to 2,488 polls
(simulated at full scale, seed 9512, the measured world, one slot cut at 4.1 s).

**Cause.** It keeps 32 bands, and 1,400 cheap keys ask it for samples, spare copies and streams. It sent 463 MB by 4.1 s, and its thread reads for only 2 ms before it sends all that
is due. So its socket overflowed without a break from 1.1 s to 3.5 s, and about half of the yeses were lost, to the first polls and to their repeats alike.
The rules for polling less, which we had suspected, do not apply where the honest alone make a count.

**Fix.** For 100 ms after its socket has overflowed, a member whose count by stake is still open sends only what is urgent. Pieces that it must pass on, members' first cells and yeses still go.
By itself that puts all 257 seats on time on that seed, the last at 2,938 ms. It does not protect the yeses that come with the rush of pieces, so such a member may still need its repeats.

**Cost.** Whoever can overflow such a member's socket also holds up its samples for other nodes, until it has counted. That is still open, and `a_member_that_is_kept_overrun_serves_samples` is expected to fail.

**Not changed.** The first yeses to a repeat pause the rest of that repeat, here for 500 ms.

**Why no test saw it.** Scaled down, no validator has enough to send.

**Test.** `an_overrun_member_serves_no_samples_for_a_moment_unless_it_has_counted`, in `crates/protocol/tests/stories/stakes.rs`. It holds the rule. Only the run at full scale shows the overload.

**Found by.** A run at full scale on a fresh seed.

**Merged** with [stake-8](stake-8.md), whose name its test now has in its mark.
