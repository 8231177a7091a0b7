# runtime-39: another key's unmarked folder can pass for a node's own by chance

**Showed.** A folder with no mark and one row was given to another key, which had had the same row in that slot. The node adopted it, and told the owner's verdict as its own (real processes). It casts no vote on such a slot.

**Cause.** Nothing in a folder of an earlier version names its key, so [runtime-31](runtime-31.md) goes by its rows. Two keys have the same row with a chance of up to 1 in 16.

**Fix.** A folder is proven only by so many rows as another key would share with a chance of under 1e-9, the chance that a verdict is allowed too. That is four on the full grid, and eight on the smallest. A young folder gets no
discount. The rows are taken newest first, as the chain names them, and the first sound one that is another key's refuses the folder. A folder that is neither proven nor refused works, and its old verdicts get 409 until the operator vouches for them.
Files that are empty or cannot be read count for nothing, and no slot gets a second look, so the node's own later rows prove nothing.

To ask every operator to vouch lost: it would silence an hour of verdicts at every upgrade. Rows cannot show that an earlier version had run *two* keys in turn on one folder, once the second has rows enough. That version told the first one's verdicts too.

**Test.** `folder_of_one_row` and `rows_that_prove_a_folder`. `unmarked_folders` and `unproven_verdicts` had an owner's folder proven by two or three rows, which was this bug. They now wait for eight, and check the same.

**Cost.** A node that is upgraded with under four sound rows of the last hour, or eight on the smallest grid, does not tell its earlier verdicts until its operator says so.

**Found by.** Our own reading of the fix of runtime-31.
