# runtime-39: another key's unmarked folder can pass for a node's own by chance

**Showed.** A folder with no mark and one row was given to another key, which had had the same row in that slot. The node adopted it, and told the owner's verdict as its own (real processes). It casts no vote on such a slot.

**Cause.** Nothing in a folder of an earlier version names its key, so [runtime-31](runtime-31.md) goes by its rows. Two keys have the same row with a chance of up to 1 in 16.

**Open.** No test of the rows can close it: when they agree, the folder is just what this key could have left. To ask three rows of every folder would only make it rarer, and would silence the old verdicts of
every node that had run for under three slots. To ask every operator to vouch would close it, and silence them at every upgrade. We built neither.
It takes an operator who starts a node on another's folder, at the first start after the upgrade. A folder that has run for two minutes is judged by nine rows.

**Test.** `folder_of_one_row`, which is marked as expected to fail.

**Cost.** None.

**Found by.** Our own reading of the fix of runtime-31.
