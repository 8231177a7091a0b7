# storm-6: a published put is briefly expected in the next slot

**Showed.** Half a second after the chain had accepted its blob in slot 42, a put's status was `queued` with an `expected_slot` of 43. That happened to 2 of 2,676 puts, and both were then `published` (real, scaled down).

**Cause.** A gateway forgot a put's offers once it had written the outcome, but called it queued until its file was removed. With no offer on record, it named the next slot.

**Fix.** The offers are forgotten last. A question during which the put ends is answered with its outcome.

**Test.** `a_put_is_never_expected_after_the_slot_that_has_it`.

**Found by.** The promise check.
