# custody-76: a node said 200 between its finds of damaged files

**Showed.** Twenty files were damaged at once. The node repaired the first that it found, and said 200 while the others went unserved (real).

**Cause.** Each file was found only in the scrubber's turn.

**Fix.** A file that is found gone or damaged has all others read back at once, and the backlog is at least 1 until then.

**Test.** `one_damaged_file_has_all_others_read_back`.

**Cost.** One such file makes the node say 206 for a whole pass: about 10 s, or minutes for an hour of full blobs in a small network (derived).

**Found by.** A tester, on real processes.
