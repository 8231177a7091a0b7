# archive-44: a gateway went on denying what a false record had left out

**Showed.** Seed 4142 of the histories gave a wrong 404 at 5d6ac0ab (simulated). A false "no blob" had got into the ledger. The true record then took its place, and the dispute ended. A gateway that had run throughout still denied the slot's payload.

**Cause.** A get remembers the slots that do not have its digest, so that a repeat need not read them. That memory did not say which record had been read, and so outlived it. The seed passed later only because it took another course.

**Fix.** Each entry has the header of its blob, and counts only against a record with that header. A record with no blob leaves none. A Keccak get of an old slot still goes by the entry without reading the record. There the digest's pointer makes the answer a 503.

**Test.** `what_a_false_record_left_out_is_served_once_that_is_replaced`. The histories now also run with a false decision on every other stormy slot, until one has been told.

**Cost.** An entry takes 72 bytes in place of 40, and there are at most 200,000. A generic commitment of a falsely listed old payload reads one record each time.

**Found by.** The seeded histories.
