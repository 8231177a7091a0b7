# clients-9: the example chain publishes one file in two blocks

**Showed.** After a restart 0.7 s before a slot, a file's bytes were in blocks 4 and 5.

**Cause.** `BlockData` remembered the file that it had given by its path, and only in memory.

**Fix.** The file's name is now its state. It is renamed durably before it is read, and again when the builder has answered. An unanswered call is repeated until the slot starts. The call is made shortly before the builder would answer, and not with the announcement, so a crash seldom falls within it.

A tester then found that a name with no room for the suffix held up all later files. Such a file is passed over, with an error.

**Test.** `a_file_is_given_once_across_restarts` and `an_unanswered_file_is_sent_again_only_if_its_block_has_no_blob`.

**Cost.** If an answer is lost for good and the block has a blob, the file is left as `.unsure` for the operator.

**Found by.** A tester, on real processes.
