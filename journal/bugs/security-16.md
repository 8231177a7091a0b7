# security-16: a wrong time from peers stays once those peers have gone

**Showed.** A gateway with no boot node had three of seven peers 50 s ahead, which were then stopped. It gave 503 in place of 404 for the three minutes that it was watched. On c5ff08ec its 404s were back after 8 s (real).

**Cause.** Since [security-15](security-15.md), a round does not count if it has under two thirds of the most answers so far, and that number never falls. The rule stays, since without it the gateway can give wrong 404s.

**Open.** Nothing has been tried yet. Time that comes over the protocol's own port would need no such rule.

**Test.** `the_peers_that_are_left_tell_the_time_once_three_of_seven_have_gone`, which is marked.

**Found by.** A tester.
