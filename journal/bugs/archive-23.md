# archive-23: a restored live backup left the gateway at 206

**Showed.** No put was lost, but slots counted as damaged for good (real). The fix of [archive-5](archive-5.md) caused it.

**Cause.** `audits/` was copied before `inventory/`, which then named audits that cannot be made again.

**Fix.** A missing object that no kept payload needs is mended if it can be, and is otherwise only logged.

**Test.** `a_slow_backup_that_lacks_no_put_is_not_damaged`.

**Cost.** Such a loss does not show in `/health`.

**Found by.** A tester, on real processes.
