# custody-22: with 8% loss a handover took two minutes

**Showed.** 115 s for a full blob, against 57 s without loss (simulated).

**Cause.** The first rounds sent only 5% to spare, and a column that is one pair short is wasted.

**Fix.** Every round sends at least an eighth more than is needed.

**Test.** `a_holder_that_loses_one_datagram_in_twelve_hands_on_within_ninety_seconds`.

**Cost.** A handover without loss takes a few seconds longer.

**Found by.** The review of 2bef8d9.
