# archive-39: an outcome put a corrected record in doubt

**Showed.** A false "accepted" confirmed a durable put, and the operator removed the record. The receipt came back, and unknown commitments got 503 for good (real).

**Cause.** [archive-27](archive-27.md) wrote a receipt for every outcome, whatever the record said.

**Fix.** It does so only if the slot's record has the outcome's header. [archive-41](archive-41.md) has what remains.

**Test.** `an_outcome_casts_no_doubt_on_a_corrected_record`.

**Cost.** If a backup has an outcome without its record, the put is mended or reported only once the record is back.

**Found by.** A tester, on real processes.
