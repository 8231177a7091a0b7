# puts-39: a repeat that fails is reported as published

**Showed.** A durable put of bytes that had been published an hour before failed. Its status was `published`, in the old slot (real).

**Cause.** A payload's success hid its failure, whichever came first.

**Fix.** A failure that comes after a success ends its cause with that slot's number, and the status then gives the failure. The notes have the same text, so it is repaired as any outcome is. A later success has a greater slot, and wins again.

**Not covered.** Failures that an earlier version wrote name no slot, so nothing in the objects tells which outcome came first. `a_repeat_that_failed_under_the_last_release_is_not_reported_as_published` is expected to fail.

**Test.** `a_repeat_that_fails_is_not_reported_as_published` and `a_failure_outranks_an_earlier_success_that_was_unreadable`.

**Cost.** One more read for each status of a published put. It gets 503 while a failure of the same payload is damaged or unreadable ([puts-43](puts-43.md)). A hole in this fix is [puts-45](puts-45.md).

**Found by.** A tester, on real processes.

**Proof that no design avoids it.** Under bb811bb2, take history 1: a put of X fails, and a later one is published in slot s. In history 2 a put of X is published in slot s, and a later one fails.
Both leave `puts/published` with slot s and `puts/failed` with the bare cause, and no file in `data_dir`. The ledger is the same, since a failed put is in no blob. An object's time is no part of it, and no copy keeps that.
So every later version gives both one answer. History 1 needs `published`, which its client has been told and which is final. History 2 needs anything else. The migration keeps `published`, which is what both released versions said in both, and is true of the bytes.
Puts under the log are not affected, and nor are failures under 4bc85499, which name the slot.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands,** and the marked test lies inside it. One step is too strong: a live archive has its objects' times, and `rsync -a` keeps them, so a migration could order the two outcomes there.
But `aws s3 sync` does not keep them, and nothing shows which kind of copy an archive has been through. So no design is right for every archive.
