# runtime-71: a seal that could not be written was believed later

**Showed.** The seal's directory was open to all users while a node recorded a verdict, and was then made private again. The node was restarted within that slot on an older log, and recorded a second verdict (real).

**Cause.** A seal that cannot be written is removed, but the removal made the same check of the directory as the write, and failed with it. The old seal stayed, and did not have the slot as closed.

**Fix.** The removal does not check the directory. If that fails too, as on a tmpfs that is read-only for a while, this history still works.

**Test.** `a_note_can_be_removed_while_its_place_is_unfit`.

**Found by.** A tester.
