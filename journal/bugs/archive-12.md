# archive-12: a long outage left an unreported hole in `everything`

**Showed.** The gap in the ledger closed, no payload of it was copied, and no slot counted as missed (real).

**Cause.** The count passed over slots that had no record yet, for good.

**Fix.** The object `everything` keeps those slots until they have records. Each is then copied from the sources, or else counted.

**Not covered.** A slot is tried once. If that object is lost while no gateway runs, the count begins anew.

**Test.** `slots_that_an_outage_has_hidden_are_copied_or_counted`.

**Cost.** After an outage, its blobs are fetched from the sources unasked.

**Found by.** A tester, on real processes.
