# gateway-42: a restart cleared the alarm for puts that a backup lacked

**Showed.** An archive was restored from a backup that lacked four puts of 80 minutes before. `damaged_slots` was 1. After one restart it was 0, and
`/health` was 200, with the puts still lost (real).

**Cause.** The gateway wrote the lost receipts back, and left it to them to show the loss. But its round went by records, and those were lost too.

**Fix.** Each round first looks for slots that have receipts and no record. A gateway also notes damage in `data_dir`, so the alarm is back as soon as it starts.

**Test.** `a_put_that_a_backup_lacks_is_reported_after_a_restart_and_at_other_gateways`.

**Cost.** A listing of `kept/` in each round. A run of lost records with no receipts still counts as one damaged slot, until that one is restored.

**Found by.** A tester.
