# archive-41: a put stays `published` after its false record is removed

**Showed.** A false "accepted" confirmed a durable put, and the operator corrected the ledger. The status stayed `published`, though the get was 404 (real).

**Cause.** The outcome stands in the archive and in the notes, and a status does not hold it against the record.

**Open.** There was no time to try a fix. A status could read the record, as a repeat does.

**Test.** `a_corrected_record_takes_back_its_outcomes`, which is marked.

**Found by.** A tester, on real processes.
