# custody-71: after an upgrade, a chain with long custody did not owe what was over an hour old

**Showed.** A chain ran bb811bb2 with two hours of custody, and was upgraded. Every node then lost the files of a slot that was 70 minutes old, and all answered 200 with nothing owed or lost (real).

**Cause.** The fix of [custody-57](custody-57.md) took a folder without a note to have had the default period. bb811bb2 wrote no note under any period, so the upgrade looked like a change from one hour.

**Fix.** In a folder without a note, only slots older than its oldest band file are taken to have expired. Evidence files do not count, since they outlive custody.
The default period is not affected: without a note `period::note` returns before this rule, and with one the rule does not apply.

**Test.** `an_upgrade_owes_all_of_a_period_that_was_always_long` fails without the fix. `old_evidence_is_no_sign_of_a_long_period` guards the choice of files.
The tester's script now gets 206 from all three nodes (real, one run).

**Cost.** A node that was down for over an hour, and returns with its first longer period, counts as lost the slots that began and expired meanwhile: 14 after 75 minutes, with slots of a minute (simulated).
Its folder looks the same as that of a long period, and a false alarm is better than a hidden loss. That is now a part of [custody-70](custody-70.md).

**Limits,** by reading. A slot that is over an hour old at the upgrade is still not owed if it is older than every band file, or than every slot that the first join lists. A note that is already written stays as it is.

**Found by.** A tester, on real processes.
