# runtime-43: one damaged row can have an unmarked folder refused to its owner

**Showed.** The oldest of four rows was damaged, and the first join listed only its slot. The node ended with "its rows are not this key's" (real). Nothing was lost.

**Cause.** By reading, three rows are needed to prove a folder, but one is enough to refuse it.

**Open.** Nothing has been tried yet. The node could wait while rows are left that the chain has yet to name.

**Test.** `unmarked_folder_with_a_damaged_row`, which is marked.

**Found by.** A tester.
