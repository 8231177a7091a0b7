# gateway-31: `everything` copied new blobs first, and lost the old ones

**Showed.** A gateway with `everything` came back after 56 minutes of full blobs. It began with slot 155 or 209 of 281, and up to all five
of the oldest payloads were lost (real, scaled down).

**Cause.** It took a list of the slots to copy, and worked through all of it before it looked again. Decisions come newest first, so that
list had the newest.

**Fix.** It chooses anew before each slot: the latest, and then the oldest. One that is within a slot of the end of its hour, by the
announcements, goes last, and so does one that has been checked twice. Audits use the same order, and the round of the last hour chooses anew too.

**Test.** `a_gateway_that_keeps_everything_and_is_back_after_56_minutes_misses_no_slot`.

**Cost.** None.

**Found by.** A tester.
