# archive-21: an origin that could not be read counted as absent

**Showed.** Unknown Keccak commitments got 503 with `/health` 200 (real).

**Cause.** Nothing reported it, and it was mended only from memory.

**Fix.** It is mended from the note in `data_dir`, and is otherwise logged and shown in `/health`.

**Test.** `an_origin_that_cannot_be_read_is_mended_or_reported`.

**Cost.** None.

**Found by.** A tester, on real processes.
