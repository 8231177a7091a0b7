# custody-5: a blob that the first listing missed was never served

**Showed.** After one failed read or sync at a restart, or for a slot that was announced after the join, a holder answered nothing of a blob that was
on its disk (simulated).

**Cause.** Blobs were listed once, an error was ignored, unreadable files were left out, and slots without an entry were forgotten.

**Fix.** The disk lists its blobs once a slot, with those whose start cannot be read. The node keeps what is listed whether or not it knows the slot,
and tells its client of a late find.

**Test.** `a_holder_serves_after_one_failed_…` in `crates/store/tests/keeping/holder.rs`, and `a_holder_serves_a_slot_that_came_after_the_join`.

**Cost.** One listing of the folder in each slot, after the deadline, with a sync of the folder if it has a blob.

**Found by.** The review of 2bef8d9.
