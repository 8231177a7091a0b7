# puts-10: a slow or failing disk refills a spent quota

**Showed.** A key had a full quota again after a restart, if its file had been slow to read or one write had failed (real).

**Cause.** A failed read counted as no debt, and a failed write as done.

**Fix.** No put goes ahead until its quota has been read and its hold written. A charge stays dirty until it is on disk, as in [archive-3](archive-3.md).

**Test.** `a_failing_disk_refills_no_quota`.

**Cost.** A key whose file fails gets 503.

**Found by.** A tester, on real processes.
