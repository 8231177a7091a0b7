# puts-48: after a restore, an older failure delays the repair of a repeat's failure

**Showed.** A put failed, and the archive was backed up. Its bytes were put again and published, and half an hour later a repeat failed. The backup was restored beside the live `data_dir`. The status was then `published` in the old slot for 5 to 7 s, and `failed` afterwards (real, 4 restores of 4). With a backup from before the first failure it was always `failed`.

**Cause.** The notes are checked from the latest back. `repair` in `crates/gateway/src/durable/outcomes.rs` takes any stored failure for the noted one, so it leaves the older failure in place. If its slot needs no other repair, that also ends the wait of [puts-45](puts-45.md). The success is repaired next, and outranks the older failure until the next round. By reading, that round begins a slot later, and takes a second for each later slot with notes.

**What was left.** No fix was tried. An untried one is to write the noted failure, and count that as a repair, if it repeats a later slot than the stored one does.

**Test.** `an_older_failure_in_a_backup_hides_no_failure_of_a_repeat` was expected to fail.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. The latest record of a payload decides, and no outcome is repaired. The migration takes in the noted outcomes before any status rests on an old one. The test is now `a_repeat_after_half_an_hour_never_has_the_earlier_puts_status` and `a_repeat_that_failed_has_no_earlier_puts_status`.
