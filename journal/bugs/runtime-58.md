# runtime-58: with a minute of notice, a slow clock had announcements refused

**Found by.** A tester, by reading.

**Showed.** With `notice_ms = 60000`, an announcement got 400 from a node whose clock was behind its client's (a unit test).

**Cause.** No slot might start over a minute ahead, which left the longest notice no margin.

**Fix.** The limit is at least ten seconds more than the chain's notice.

**Test.** `the_longest_notice_leaves_room_for_a_clock_that_is_behind`.

**Cost.** None.
