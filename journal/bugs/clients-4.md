# clients-4: the example chain marks data as published that is in no block

**Showed.** A file that was moved over a waiting one of its name was renamed `in-block-4`, and never published.

**Cause.** `BlockData` remembered the file that it had given by its path, and only in memory.

**Fix.** The file's name is now its state. It is renamed durably before it is read, and again when the builder has answered.

**Test.** `a_newer_file_of_the_same_name_waits_its_own_turn`.

**Cost.** Three synced renames for each file.

**Found by.** A tester, on real processes.
