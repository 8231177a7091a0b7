# admitted-11: a member that decided late never confirmed a healthy blob

**Showed.** A download that was still bringing cells at the slot's end was thrown away, and the node said "unconfirmed" (simulated).

**Cause.** A full blob takes 8.5 s of a usual downlink, so a member that begins after 3.3 s cannot have it by 12 s.

**Fix.** The node still says "unconfirmed" at the slot's end, which is true then. If cells are still coming it keeps the download, and says
"confirmed" when that is done. Staying pending lost: a client is promised a word by the slot's end, and colluders could put that off for a member whom
they have fooled.

**Test.** `a_blob_that_is_still_coming_at_the_slots_end_is_confirmed_after_it`.

**Cost.** A client may hear two outcomes for one slot, and the first may raise the alert. A newer slot's download still goes first.

**Found by.** The project's own records.
