# archive-34: a gateway disowned a backup of bb811bb2 that another had opened first

**Showed.** Two gateways shared an archive, whose backup from before the upgrade was restored. One had lost its `data_dir`, and started first. The other then confirmed nothing (real).

**Cause.** That backup has no identity, and a gateway with no notes draws a new one.

**Open.** To derive the identity from the origin would make two upgraded archives with one first slot pass for each other, so puts could go to the wrong one. To know the backup by this gateway's receipts lost by argument: a foreign archive is repaired with the last hour's receipts, and would then pass at the next start. The present answer is a 503 that names the operator's step.

**Test.** `a_backup_from_before_identities_is_taken_after_a_newcomer`, which is marked.

**Found by.** A tester, on real processes.
