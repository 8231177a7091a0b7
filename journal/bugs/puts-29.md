# puts-29: a late write empties a cell that is in use again

**Showed.** A proxy answered 504 to the write that empties a label, and the store applied it 12 s later. After a wipe, the cell's next put got 404 (real).

**Cause.** The S3 client repeats a failed write by itself. The mirror sees no error, so the cell does not rest.

**Done.** The round of checks writes a blank label again if its cell is in use.

**Open.** The put is still lost if `data_dir` goes before that round, or if the late write empties a part, since no round reads those. A fix needs the store to report its retries, and rests that outlast a restart.

**Test.** `a_label_that_a_late_write_empties_is_written_again`. `a_part_that_a_late_write_empties_is_written_again` is expected to fail.

**Found by.** A tester, on real processes.
