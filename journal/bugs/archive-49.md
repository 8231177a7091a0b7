# archive-49: damage that was mended in a slot still to be copied whole was not reported

**Showed.** `case/damaged_archive` failed in CI, and then in two runs of eight: every object had been mended, but `gateway_mended_total` was 0 and the log had no warning. An operator would not learn that the disk rots.

**Cause.** A check counted a mending only on the branch for slots that are already copied. Since [archive-26](archive-26.md), a gateway whose note of offers is damaged copies the last hour whole, so the test's gateway took the other branch. It passed only if a check came before a damaged record had been entered again. `everything` and `namespaces` had the same gap in bb811bb2.

**Fix.** Both branches count it, and so does a copy that brings back what the check just before could not.

**Test.** `a_mended_put_is_reported_also_in_a_slot_that_has_yet_to_be_copied_whole`, which failed before. The case now prints what it saw, and asserts the same.

**The case's slack.** It damages slot 0 too, whose custody ends after 48 s. With its set-up delayed by two slots it passed, and by three it did not, since that slot is then beyond mending.

**Found by.** CI.
