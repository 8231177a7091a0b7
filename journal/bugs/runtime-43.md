# runtime-43: one damaged row can have an unmarked folder refused to its owner

**Showed.** The oldest of four rows was damaged, and the first join listed only its slot. The node ended with "its rows are not this key's" (real). Nothing was lost.

**Cause.** Another chain's rows look just like damaged ones. So a folder is refused if a row that the chain has named fails, and none has passed.

**Open.** We let damage refuse a folder only after nine rows had failed, or all that it had and at least three. The marked test then passed. But a tester gave a node another chain's folder, and it wrote over
three of five rows before it refused it (real). A refusal loses nothing, and its error says what to do, so the change was undone. Damage no longer refuses a folder of which a row has passed.
Left to try is to move a slot's files aside while the folder is in doubt.

**Test.** `unmarked_folder_with_a_damaged_row`, which is marked. `unmarked_folder_of_an_older_chain` fails with the change that was undone.

**Found by.** A tester.
