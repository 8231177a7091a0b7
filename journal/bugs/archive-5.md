# archive-5: a damaged old record was never mended

**Showed.** A confirmed put got 503 for good, though a source had all of its slot (real).

**Cause.** A record was mended only from memory, and the client was asked only for gaps. Old decisions, tables and audits were in no round at all.

**Fix.** A record is made again from the archived decision, or from the client's, with a table from the archive or a source. The rounds check the other objects too, and `inventory/` says which have been there.

**Test.** `an_old_record_is_mended_from_the_archive_or_from_a_source` and `an_object_of_every_kind_is_mended_or_reported`.

**Cost.** Four more reads for each check of a slot, and one more object for each blob. The rounds of `puts/` and `settlement/` make up to 32 small reads a second.

**Found by.** A tester, on real processes.
