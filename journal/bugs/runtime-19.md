# runtime-19: with a stuck reader of the log, SIGTERM did not end the process

**Showed.** Output went to a socket that nobody read. After 6,000 lines, SIGTERM had not ended the node in 15 s (real processes). A hung
disk alone was also given all of the 10 s that a stop may take.

**Cause.** With a full queue, the log's guard prints a complaint when it is dropped, and that blocked.

**Fix.** It is dropped on another thread, which gets one second. A hung disk gets 4 s.

**Test.** `stuck_log`, and `hung_disk`, which now allows 10 s in place of 30.

**Cost.** The last lines are lost if their reader takes over a second.

**Found by.** The review.
