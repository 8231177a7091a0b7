# gateway-66: a modest excess of gets stopped all of a key's gets

**Showed.** At 130 gets a second, where 85 could be served, none was after 30 s (real).

**Cause.** With 1,024 waiting, each new get ended the oldest, which was the one being read.

**Fix.** The newcomer is refused, and gets of one payload share a read: see [the decision](../rationing.md).

**Test.** `ten_times_the_capacity_costs_no_goodput_and_a_quiet_party_no_call` and `callers_share_work_in_progress_and_take_it_over_from_one_who_leaves`.

**Cost.** None.

**Found by.** An independent check.
