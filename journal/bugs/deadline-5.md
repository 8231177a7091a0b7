# deadline-5: a member's stream does not keep to `link.down_mbit`

**Shows.** With `down_mbit = 6` and 60% silent, a member received over 11 Mbit/s for 1.6 s (real, two slots). The manual says that downloads keep to that setting.

**Cause.** A stream takes the setting only as a first guess, and then finds the link's real rate.

**Rejected.** To cap the stream at the setting. Its default is 50, so every member that has the 250 Mbit/s which a full blob needs, and has not said so, would miss its vote under attack. That was not built.

**Tried.** A ceiling that applies only where the operator has set the rate passes the test. It was part of a controller that is slower under attack, and went with it ([the trial](../home-links.md)).

**Test.** `a_stream_keeps_to_the_downlink_that_is_set`, marked.

**Found by.** A tester, on real processes.
