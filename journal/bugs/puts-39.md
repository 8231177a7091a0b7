# puts-39: a repeat that fails is reported as published

**Showed.** A durable put of bytes that had been published an hour before failed. Its status was `published`, in the old slot (real).

**Cause.** A payload's success hid its failure, whichever came first.

**Fix.** A failure that comes after a success ends its cause with that slot's number, and the status then gives the failure. The notes have the same text, so it is repaired as any outcome is. A later success has a greater slot, and wins again.

**Not covered.** Failures that an earlier version wrote name no slot, so nothing in the objects tells which outcome came first. `a_repeat_that_failed_under_the_last_release_is_not_reported_as_published` is expected to fail.

**Test.** `a_repeat_that_fails_is_not_reported_as_published` and `a_failure_outranks_an_earlier_success_that_was_unreadable`.

**Cost.** One more read for each status of a published put. It gets 503 while a failure of the same payload is damaged or unreadable ([puts-43](puts-43.md)). A hole in this fix is [puts-45](puts-45.md).

**Found by.** A tester, on real processes.
