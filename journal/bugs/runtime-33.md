# runtime-33: after two skipped slots, a restart of 0.3 s made a member sit out the next

**Showed.** The chain left out two or three slots. A member that was restarted just as the next was announced had no verdict on it (real processes). It came
with the fix of [runtime-30](runtime-30.md).

**Cause.** A tenure was renewed only for 24 s after an announcement, so the short break looked like a long one.

**Fix.** It is renewed for as long as the node runs.

**Test.** `a_tenure_lasts_through_a_minute_without_an_announcement`.

**Cost.** A node on a halted chain still wakes twice a second.

**Found by.** A tester.
