# archive-41: a put stays `published` after its false record is removed

**Showed.** A false "accepted" confirmed a durable put, and the operator corrected the ledger. The status stayed `published`, though the get was 404 (real).

**Cause.** The outcome stands in the archive and in the notes, and a status did not hold it against the record.

**Fix.** A status and a repeat hold a published outcome against the ledger. If its slot has a record with another blob or none, the status is `failed`, with a cause that says so, and a repeat is a new put. A record that is only lost changes nothing.
This is the one way in which a told outcome changes. It takes a false decision, and the old answer was wrong.

**Test.** `a_corrected_record_takes_back_its_outcomes`.

**Cost.** The status of an old put reads its record too.

**Found by.** A tester, on real processes.
