# puts-43: a damaged old failure hides a later success

**Showed.** A put failed, was put again, and was published. One bit of the failure flipped. The status was 503, also after a restart (real).

**Cause.** Since [puts-39](puts-39.md) a status reads the failure beside a success, but the repair stopped at the success.

**Fix.** The repair reads that failure too. It replaces a damaged one with the latest in the notes, since an older one would hide a repeat that has failed.

**What was left.** With no note, after a week or a loss of `data_dir`, the 503 stays. The damaged object may be a repeat's failure, so `published` could be wrong. If another gateway noted the latest failure, the status can be `published` between the two gateways' repairs (by reading).

**Test.** `a_damaged_failure_beside_a_success_is_repaired_to_the_latest_one`. `a_damaged_failure_that_has_no_note_hides_no_later_success` was expected to fail.

**Cost.** One more read in each check of a failure that a success has followed.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. A status reads no failure. The migration passes over one that a success has followed, damaged or not. The test is now `a_damaged_failure_hides_no_later_success`.
