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

## Three damaged rows

**Fix.** The two do not look the same after all. Another chain's row is a well-formed file whose header this chain's builder has not signed. A damaged one has lost its first bytes, or still has a signed header. Only the former now counts against a folder.

**Test.** `unmarked_folder_with_three_damaged_rows`, which has lost its mark.

**Cost.** One signature check for each row that fails. An owner is still refused if each of those rows is damaged within its header but not in the four bytes before it.
