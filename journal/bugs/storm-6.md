# storm-6: a published put is briefly expected in the next slot

**Showed.** Half a second after the chain had accepted its blob in slot 42, a put's status was `queued` with an `expected_slot` of 43. That happened to 2 of 2,676 puts, and both were then `published` (real, scaled down).

**Cause.** A gateway forgets a put's offers once it has written the outcome, but calls it queued until its file is removed. With no offer on record, it names the next slot.

**Open.** Forget the offers last.

**Test.** `a_put_is_never_expected_after_the_slot_that_has_it`, which is marked.

**Found by.** The promise check.
