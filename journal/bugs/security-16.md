# security-16: a wrong time from peers stays once those peers have gone

**Showed.** A gateway with no boot node had three of seven peers 50 s ahead, which were then stopped. It gave 503 in place of 404 for the three minutes that it was watched. On c5ff08ec its 404s were back after 8 s (real).

**Cause.** After the first fix of [security-15](security-15.md), a round did not count if it had under two thirds of the most answers so far, and that number never fell.

**Fix.** That rule is gone. A round counts whenever more of the present set answer than may collude. So the time is put right once enough peers are back, or once those who have gone have left the set.

**Open.** The case that showed it remains, and no fix is possible while 60% may collude. The four that are left may be the colluders, the three that were "ahead" may have been right, and the gateway's host may be 50 s behind.
The gateway sees the same in both worlds, and in the second a 404 is wrong. So it keeps the later time. A boot node or a named node ends that within six minutes.

The same rule bites with no attacker. In a set of three to five it needs every other validator. With one of five down, or 50 s ahead, a gateway with no boot node gave 503 for the 130 s that it was watched,
where 5995db47 gave 404 after 9 s (real). If one is ahead, the 503 blames the ledger, and nothing warns. With over about 400 validators too few are asked. The rule stays, since a weaker one gives wrong 404s.

**Test.** `the_peers_that_are_left_tell_the_time_once_three_of_seven_have_gone`, which is marked.

**Found by.** A tester.
