# unit-2: under the unit, a reload keeps a replaced API key

**Showed.** After `systemctl reload` the old key got 200 and the new one 401, and the log said "reloaded".

**Cause.** The unit said to pass every secret as a credential, which systemd copies only at the start.

**Fix.** The unit's user can read files that root grants to its group, and the unit has reloadable secrets named in that way.

**Not covered.** A reload with the old paths still says "reloaded".

**Test.** `tests/deploy` checks the unit's user, and `hangup_reloads` the reload.

**Cost.** An operator must change those paths once.

**Found by.** A tester, under a real systemd.
