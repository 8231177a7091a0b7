# settlement-35: a gateway of bb811bb2 that lacks the previous term holds a handover for days

**Showed.** With term numbers over 16, the handover had not gone after 3.1 hours, though no root was lacking (real, with a fast clock).

**Cause.** The fix of [settlement-31](settlement-31.md) removed the hour on which [settlement-28](settlement-28.md) relied.

**Fix.** Once the search for that term has found nothing for an hour, the gateway is taken to lack it. Outages do not count.

**Since.** That rule is gone, now that [the contract keeps every unexpired term](../every-unexpired-term.md).

**Test.** `a_handover_goes_at_once_whatever_fails`, in the relay's stories.

**Cost.** After 16 void terms in a row, such a gateway must be upgraded within the hour, or a late root is shut out. A restarted relay begins the hour again.

**Found by.** A tester, on real processes.
