# custody-42: after a restart in the slot, a second header replaced the columns of a vote

**Showed.** Six nodes said `held` of one header, and were restarted. Their clients announced the open slot just after the join. The builder signed a second header, all six replaced
their columns with that one's, and the blob that the chain accepted was lost (real).

**Cause.** [custody-31](custody-31.md) relied on the file being read before the live slot saves. But nothing was read during a live slot, and nothing made the save wait. A slot that was announced
after the join and before its start was not looked for at all.

**Fix.** The live slot's columns wait until their file has been read, which is done at once. After a join, every slot up to the first that is announced in time is looked for on the disk.

**Test.** `a_slot_that_is_announced_just_after_a_restart_saves_over_no_columns`.

**Cost.** Two reads for the first slot of a run. A node that is restarted in a live slot saves one read later, and not before the decision if that read fails.

**Found by.** A tester.
