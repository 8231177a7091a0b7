# custody-82: beside a stopped peer, a restart waits for slots that it knew to be lost

**Showed.** Five accepted slots were on no disk, and eight validators had counted them as lost. One was stopped, and another restarted. After almost six minutes that one still waited for all five (in virtual time).

**Cause.** In a small network any one custodian may have the blob, so a slot counts as lost only once all have answered ([custody-75](custody-75.md)). A restart forgets their answers.

**Fix.** None was tried. To undo that rule lost: a node would call a slot lost, and say 200, while a stopped keeper has the only copy.

**Test.** `a_restart_after_a_counted_loss_gets_ready_beside_a_stopped_peer` is marked.

**Found by.** A tester, on real processes. It is a regression of that fix.
