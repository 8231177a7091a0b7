# puts-34: a copy of a live `data_dir` hides queued puts

**Showed.** A slow `rsync` copied a live `data_dir`. After its restore, the puts that were still queued got 404 (real).

**Cause.** The copy listed `puts/` first, and read the note `ended` later. That range then covered tickets whose files the copy lacked, and their cells were emptied.

**Fix.** A put in that range has ended only if it also has an outcome, in the archive or in the notes.

**Not covered.** A put that repeats an earlier one of the same bytes keeps that one's outcome.

**Test.** `a_slow_copy_of_a_live_folder_hides_no_put`.

**Cost.** A start reads the outcome of each such put in turn. After a restore of the archive, it waits for the latest outcomes to be repaired.

**Found by.** A tester, on real processes.
