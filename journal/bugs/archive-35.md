# archive-35: a restore denied puts that bb811bb2 had published

**Showed.** Durable puts were published after a backup and before the upgrade. After a later restore their statuses were 404 (real).

**Cause.** bb811bb2 noted no outcomes, and the upgrade did not make up for that.

**Fix.** Once for each `data_dir`, the gateway copies the last week's published outcomes from the archive.

**Test.** `outcomes_from_before_an_upgrade_outlast_a_restore`.

**Cost.** That reads each of the archive's outcomes once, one at a time. Failures are not copied, since they have no date.

**Found by.** A tester, on real processes.
