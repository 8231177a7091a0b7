# custody-55: one bit in an empty column's number lost a held blob

**Showed.** One flipped bit turned a record's column 10 into 11. The only holder called the file damaged, and the blob could not be read (real).

**Cause.** Equal columns have equal roots, so the record passed as another column. Parity was tried only for records that failed, and the file then had one distinct column too few.

**Fix.** If a number comes twice, both records are rebuilt from the parity. The same mistake was in three more places: a signer's read, the read of one band of a blob, which gave
another column than the one asked for, and a band's own file, which now counts each line once and keeps the rest.

**Test.** `a_blob_survives_any_other_number_on_an_empty_column` and `a_band_with_another_number_on_an_empty_column_keeps_its_other_columns`.

**Cost.** None.

**Found by.** A tester, on real processes.
