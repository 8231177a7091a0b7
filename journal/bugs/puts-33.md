# puts-33: a wipe and a stop of over half an hour publish a put twice

**Showed.** A gateway died just after its offers, and came back 2,600 s later with no `data_dir`. Three puts were published again (real).

**Cause.** A put with no trail waited only for the records of the last half hour.

**Fix.** It waits for those back to its ticket. Older puts than custody fail ([puts-24](puts-24.md)).

**Test.** `a_put_with_no_trail_waits_for_a_slow_ledger`. A first version, whose client told the past oldest first, passed without the fix.

**Cost.** Such a put and its line wait up to five minutes for records that do not come. It is then offered all the same.

**Found by.** A tester, on real processes.
