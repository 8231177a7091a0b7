# checks-4: `decided` skipped every member whose link was touched

**Showed.** Simulated. After a stall of 1 ms on every link, a committee that never decided passed, and so did an "available" that
was written 4 s late.

**Cause.** The check ran only for steady nodes, although the second promise assumes nothing about a link.

**Fix.** The roster marks a node as *up* if it is steady but for faults of its link and floods, and `decided` holds all of those.
A node now takes two hex digits in the roster.

**Test.** `decided_catches_members_whose_links_were_touched`, `decided_catches_a_late_available_behind_a_link_that_was_touched`
and `available_unsteady_catches_a_committee_that_never_decides`, in the lab's `planted_bugs`.

**Cost.** `larkspur check` no longer judges the records of an older run: it calls their rosters damaged.

**Found by.** The review.
