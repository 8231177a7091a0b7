# checks-5: no check asked whether a member voted, or when

**Showed.** Simulated. With every vote dropped, or sent 5 s late, a run ended with `committee_on_time=1.0000 checks=pass`.

**Cause.** Being on time went by the sync, and only `durable_first` and `unchanged` looked at votes.

**Fix.** `decided` demands a vote by 4 s of each member whose verdict is "available", and refuses any vote after that. A verdict
that was durable but too late to be voted counts as `merely_late`.

**Test.** `some_check_catches_a_committee_that_never_votes` and `some_check_catches_votes_that_leave_after_the_deadline`, in the
lab's `planted_bugs`.

**Cost.** None.

**Found by.** The review.
