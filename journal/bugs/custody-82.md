# custody-82: beside a stopped peer, a restart waits for slots that it knew to be lost

**Showed.** Five accepted slots were on no disk, and eight validators had counted them as lost. One was stopped, and another restarted. After almost six minutes that one still waited for all five (in virtual time).

**Cause.** In a small network any one custodian may have the blob, so a slot counts as lost only once all have answered ([custody-75](custody-75.md)). A restart forgets their answers.

**Fix.** The folder notes a counted loss in an empty file, `SLOT.lost`, until lines of that slot are saved or it expires. After a restart one attempt that finds nothing counts it as lost again.
To undo the rule lost: a node would call a slot lost, and say 200, while a stopped keeper has the only copy.

**Test.** `a_restart_after_a_counted_loss_gets_ready_beside_a_stopped_peer` failed before.

**Cost.** One empty file for each lost slot. bb811bb2 does not delete those. A new disk has no such note, and waits for the stopped validator.

**Found by.** A tester, on real processes. It is a regression of that fix.
