# archive-11: an offer goes out without its note, so a 404 comes before a 200

**Showed.** Offers were made while `data_dir` was read-only, and the gateway was restarted. It denied the payloads, which were then published (real).

**Cause.** `Trails::save` dropped the result of its write. At a start, a file of offers that could not be read counted as empty.

**Fix.** An offer waits for its note, and the put gets 503 if the write fails. While the offers of an unreadable file may stand, no Keccak commitment is denied.

**Test.** `no_offer_is_made_without_its_note` and `an_offer_whose_note_cannot_be_read_is_not_denied`.

**Cost.** As in [archive-3](archive-3.md).

**Found by.** An independent check, on real processes.
