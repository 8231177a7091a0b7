# runtime-43: one damaged row can have an unmarked folder refused to its owner

**Showed.** The oldest of four rows was damaged, and the first join listed only its slot. The node ended with "its rows are not this key's" (real). Nothing was lost.

**Cause.** Another chain's rows look just like damaged ones. So a folder is refused if a row that the chain has named fails, and none has passed.

**Tried.** We let damage refuse a folder only after nine rows had failed, or all that it had and at least three. But a tester gave a node another chain's folder, and it wrote over
three of five rows before it refused it (real). So that was undone.

**Fix.** The harm came from running while in doubt. Now, while every row that has been examined is damaged, the slots are held back from the machine, which so writes nothing. A sound row
lets them through. Three damaged ones, or having no row of a later slot, refuse the folder.

**Test.** `unmarked_folder_with_a_damaged_row` and `unmarked_folder_of_an_older_chain`.

**Cost.** Another chain's folder is refused up to two slots later. An owner is still refused if the first three rows to be named, or all, are damaged, which is just how another chain's look. The error says what to do.

**Found by.** A tester.

**Tried and undone.** Only a well-formed row with a header that the builder had not signed counted against a folder. Damaged rows then held nothing back, so a wrong key with a lagging client repaired them with its own.
A tester showed that the owner was then refused, and that with eight such rows the wrong key's second start told the owner's verdicts as its own (real). That is worse than this bug.
It could work if no row is repaired before the folder is proven, or if `give_back` removes those that the adopter wrote.

**Second fix.** Both ideas together. Any damaged row holds the slots back, as before, but only a well-formed one with an unsigned header counts towards the three that refuse the folder.
`unmarked_folder_with_three_damaged_rows` failed before. In the tester's script, in both forms, the wrong key changed no row and told no verdict (real).
A folder is still refused if nothing in it speaks for its owner: every row from the first named on is damaged, or three headers are before any row has passed. The error says what to do.
