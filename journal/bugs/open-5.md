# open-5: a restart forgot the punctual announcement

**Showed.** A gateway and its only reporter were 30 s behind in clock and client. After a restart, 4 confirmed puts got 404 (real).

**Cause.** The pace was only in memory.

**Fix.** It is noted in `data_dir`, by the boot's ID and the uptime. No 404 is given before that has been read.

**Not covered.** After a reboot, or after an hour of lagging, such a gateway has the same inputs as a punctual one. The guide states that assumption.

**Test.** `a_punctual_announcement_counts_after_a_restart`.

**Cost.** A restart no longer ends the delay that an early announcement causes.

**Found by.** A tester, on real processes.
