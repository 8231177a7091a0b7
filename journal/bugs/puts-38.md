# puts-38: an old trail confirms a new durable put

**Showed.** Bytes were published, and put again durably over half an hour later, behind another put. They got 202, were never offered, and were `published` in the old slot (real). bb811bb2 published them anew.

**Cause.** A restart or a hang-up leaves the first put's trail, and a durable put followed a trail of any age. At the very end of the half hour, the ledger's listing could do the same.

**Fix.** If a trail or a listing leads to slots that are too old for a repeat, the ticket's first slot is after those. Its trail begins there, and earlier listings count only within the last half hour. The ticket is in the file's name, so that outlasts a restart.

**Test.** `an_old_trail_confirms_no_new_put`, and `an_old_trail_leaves_no_doubt_about_a_failure` for the cause of a failure, which such a trail had made vague.

**Cost.** bb811bb2 does not read the name of such a file, so a rollback hides that put.

**Found by.** Two testers, on real processes.
