# puts-19: lowering a quota locks its key out for many hours

**Showed.** After a restart with a much smaller quota, a key owed hundreds of times that quota (simulated).

**Cause.** A debt is kept in bytes, and could exceed the quota by a whole blob, for the sake of [gateway-86](gateway-86.md).

**Fix.** A debt, or a hold, that is read from disk counts as at most one whole quota.

**Test.** `a_lowered_quota_is_full_after_one_period`.

**Cost.** None.

**Found by.** A tester, by reading.
