# health-4: a newcomer was healthy before a slot that it could not record

**Found by.** A tester, on real processes.

**Showed.** With a deadline of 1 s, members that joined 6.5 s before a slot answered 200, and then had no verdict.

**Cause.** A new tenure took on slots that start after 6 s, but may record nothing for 8 s.

**Fix.** It abstains, and says so, unless those 8 s end before the deadline.

**Test.** `a_newcomer_that_may_record_nothing_until_after_a_short_deadline_says_so`.

**Cost.** None.
