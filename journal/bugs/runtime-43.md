# runtime-43: one damaged row can have an unmarked folder refused to its owner

**Showed.** The oldest of four rows was damaged, and the first join listed only its slot. The node ended with "its rows are not this key's" (real). Nothing was lost.

**Cause.** A damaged row counted as another key's, and one of those was enough to refuse a folder.

**Fix.** Only a sound row shows a key ([runtime-39](runtime-39.md)). But another chain's rows look damaged. So damage refuses a folder only if no row has passed, and nine have failed, or all that it has and at least three.
Its owner can still be refused for that much damage, or by a client that is behind all of its rows. Nothing tells either from another chain's folder, nothing is lost, and the error says what to do.

**Test.** `unmarked_folder_with_a_damaged_row` and `rows_that_prove_a_folder`.

**Cost.** Another chain's folder is adopted as unproven if it has under three rows, or if the join names under nine of them and not all. Its verdicts are not told, but the node repairs the rows that are named, as its own.

**Found by.** A tester.
