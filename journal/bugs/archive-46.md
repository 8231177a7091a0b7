# archive-46: a change of archive took two removals of the note

**Showed.** A gateway with puts was pointed at an empty archive, and its note `archive` was removed, as the manual says. It refused every put until the note was removed again (real, twice).

**Cause.** Receipts with no such note were taken for a `data_dir` of bb811bb2 beside an unmounted volume.

**Fix.** That rule holds only for notes with no [stamp](archive-26.md). A stamp is written only once the archive's identity is noted, so with one the operator has removed it.

**Not covered.** A change of archive in the very start that upgrades from bb811bb2 still takes two removals. It looks just like an unmounted volume.

**Test.** `a_change_to_an_empty_archive_takes_one_step`.

**Cost.** None.

**Found by.** A tester, on real processes.
