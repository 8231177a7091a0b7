# puts-17: in a partial outage of the store, a repeat gets a second commitment

**Showed.** A gateway restarted while its store could read only new objects. A put of slot 1 was repeated, and confirmed in slot 10 (real).

**Cause.** Where the ledger has a gap, [a put asks the archive](puts-3.md) whether its payload was confirmed. An unreadable or damaged answer counted as no.

**Fix.** Only a missing object counts as no, there and before a slot is given up. If the object names a slot in custody, the put waits for that slot's record. Such a repeat is no longer charged either.

**Test.** `an_unreadable_archive_gives_no_second_commitment`.

**Cost.** That repeat gets 503 until the record can be read or is made anew.

**Found by.** A tester, on real processes.
