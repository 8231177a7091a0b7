# custody-83: three silent attempts ended the wait for a rejected blob

**Showed.** A new disk heard its peers in live slots, and got no answer about one rejected slot for 14 slots. It was then ready without that blob (in virtual time).

**Cause.** Attempts counted towards the end of the wait, however few answered ([custody-73](custody-73.md)).

**Fix.** Silence ends no wait ([the rule for waiting](../repair.md#when-a-wait-ends)).

**Test.** `silence_ends_no_wait_for_a_rejected_blob` failed before.

**Cost.** See that rule.

**Found by.** A tester, by reading.
