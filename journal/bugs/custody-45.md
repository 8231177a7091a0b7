# custody-45: on a link that was a little too slow, every confirmation stayed pending

**Showed.** With full blobs in every slot and a downlink that stood for 25 or 35 Mbit/s, a node confirmed none, and had no outcome for any after five minutes (real, scaled down).

**Cause.** Since [custody-43](custody-43.md), a slot that lost the download went back to waiting, and each new slot's turn renewed the wait of all the others. Each download was also dropped just short of its end,
having lost to the one before the 3 s that it then lacked.

**Fix.** Losing the download renews no wait. Only the end of a download does, if its slot had started by the request, and once for each such slot. So neither later slots nor repeated requests add to a wait.
A download of a blob that takes over 10 s of the configured downlink keeps the link for its own time. And after two graces in a row that were in vain, one download gets none, so that the next starts on time.
A member's own slot still goes first until 3.3 s, unless its blob is known to be as long.

**Test.** `no_confirmation_on_a_slow_link_is_pending_after_three_minutes`, `a_slow_link_goes_on_confirming_some_blobs` and `a_slot_that_is_asked_for_over_and_over_keeps_no_other_pending` fail without it.
Of 26 full blobs in a row, a node outside the set confirms 25, 22 and 16 at 40, 35 and 25 Mbit/s (simulated, scaled down). `a_slot_waits_for_all_that_were_ahead_of_it` guards the wait that remains.
The run that showed it now confirms 17 and 12 of 22 slots by its end, and has none pending for three minutes (real, scaled down).

**Cost.** The slots that a slow link skips are "unconfirmed", though their blobs are healthy. On such a link, colluders who drip one blob can keep newer ones waiting for its 24 s.
A link that is much slower than `down_mbit` says gets outcomes, but may confirm no full blob while they keep coming.

**Found by.** A tester.
