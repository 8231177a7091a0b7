# puts-30: a damaged file fails a put that the archive has whole

**Showed.** One byte of a queued put's file was flipped. After a restart the put was `failed`, and its sound cell was emptied (real).

**Cause.** Only missing files were read from the mirror.

**Fix.** So is a file that is damaged or unreadable.

**Test.** `a_damaged_file_is_read_from_its_cell`. The older test of a damaged file demanded this bug, and now removes the mirror too.

**Cost.** None.

**Found by.** A tester, on real processes.
