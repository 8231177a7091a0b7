# runtime-16: `/health` was 200 with a clock that was an hour behind

**Showed.** The clock stepped back by an hour, so that every call got 401. The node had 0 verdicts in 4 slots, and was ready by its own word
(real processes). By reading, a clock that was 5 to 60 s behind passed the token's check, and made every verdict late with the same health.

**Cause.** The chain's silence was timed by the system's clock alone, and nothing compared that clock with the announcements.

**Fix.** The silence is timed by the monotonic clock too. A node whose last two announcements each came over 2 s early by its clock answers
206.

**Test.** `clock_far_back`, and `a_clock_that_is_behind_shows_in_two_announcements_and_is_cleared_by_one`.

**Cost.** A chain that announces its slots over 10 s ahead, which it must not, keeps its nodes at 206.

**Found by.** The review.
