# puts-29: a late write empties a cell that is in use again

**Showed.** A proxy answered 504 to the write that empties a label, and the store applied it 12 s later. After a wipe, the cell's next put got 404 (real).

**Cause.** The S3 client repeats a failed write by itself. The mirror sees no error, so the cell does not rest.

**Done.** The store tells whether a write of a cell took more than one try, and that cell rests for an hour. The round of checks writes a blank label or an empty part again if its cell is in use.

**What was left.** A restart forgets which cells rest. The put is then lost if the late write hits its cell, and `data_dir` goes before the next round. Resting every cell after each start would make the mirror grow with each restart, and a note of the rests would not cover a write that a kill has cut short.

**Test.** `a_write_tells_that_it_was_repeated`, `a_cell_rests_after_a_write_that_was_repeated`, `a_label_that_a_late_write_empties_is_written_again` and `a_part_that_a_late_write_empties_is_written_again`. `a_late_write_of_the_last_run_loses_no_put` was expected to fail.

**Cost.** The round reads up to 512 KiB a second. A store that often fails a first try has more cells.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. A spool's name is never used again, so a late write can empty only one that has ended. A late batch is taken in, or finds its number taken. The test is now `a_late_write_of_the_last_run_loses_no_put` and `a_late_batch_of_the_last_run_is_taken_in`.
