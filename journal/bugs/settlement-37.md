# settlement-37: a put is never relayed if its gateway dies just after confirming it

**Showed.** The gateway was killed within 0.5 s of the 200. It came back without that slot's decision, and called an empty list of puts complete, so handovers shut the root out (real).

**Cause.** `settlement/puts/TERM/SLOT` is written by a poll after the confirmation, and only for decisions in memory.

**Fix.** A term's list is complete only once this run has looked for the receipts of each of its slots. Those are written before the 200. A slot is looked at again when it leaves custody. No format changes, so puts that an earlier version left out are found too.

**Test.** The case `settlement_of_an_unfiled_put`.

**Cost.** After a start, up to two requests to the archive for each slot of the two terms that a relay asks for, and then up to four for each new slot. Until that is done, a call of `terms/TERM` takes a second longer and a handover waits. A gateway that has had no decision since its start calls every list incomplete.

**Rejected.** To file a put before its 200 needs its term, which the chain may not have named yet. To list all receipts takes longer with each day of the archive.

**Found by.** A tester, on real processes.
