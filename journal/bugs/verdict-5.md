# verdict-5: after a cut, near colluders were heard before far deniers

**Showed.** With colluders heard 300 ms before honest peers, three of three members passed a withheld blob. An outage of 200 ms that took what was in flight fooled a member at 8 of 10 moments (stories). 0082c6d had weakened the test that showed it.

**Cause.** The link was trusted from the first pong after a break, though one path's return says nothing of the others'.

**Fix.** After 150 ms with no pong, no tick counts for a round trip. A listener sends single pings from when its leases begin, so that a cut before its first window shows too.

**Test.** `the_link_is_not_trusted_for_a_round_trip_after_a_cut`, and the stories in `roll_call::restored` and `roll_call::saved_up`. The last is the weakened test in its old form.

**Cost.** 80 more pings for each listener, and 400 ms after a real cut or stall.

**Found by.** The review.
