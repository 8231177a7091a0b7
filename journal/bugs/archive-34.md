# archive-34: a gateway disowned a backup of bb811bb2 that another had opened first

**Showed.** Two gateways shared an archive, whose backup from before the upgrade was restored. One had lost its `data_dir`, and started first. The other then confirmed nothing (real).

**Cause.** That backup has no identity, and a gateway with no notes draws a new one.

**Fix.** [No gateway names an archive.](../restores-without-guesses.md#identity) Such a backup serves gets, and takes no put until the operator runs `adopt-archive`. That gives it the identity which `data_dir` knows, so the order of the starts no longer matters. If the command was first run for a gateway with no notes, it is run once more for one that has them.

**Rejected.** To derive the identity from the origin would make two archives with one first slot pass for each other. To know the backup by this gateway's receipts lost by argument: a foreign archive is repaired with the last hour's receipts, and would then pass at the next start.

**Test.** `a_backup_from_before_identities_is_taken_after_a_newcomer` and `a_backup_from_before_identities_takes_one_step`. Both now have the operator's step.

**Cost.** An archive from before identities needs that command, where a lone gateway used to guess right.

**Found by.** A tester, on real processes.
