# runtime-30: a failover and back within one slot can give two verdicts

**Showed.** A node was killed just after an announcement, and its key was started on an empty folder, with a client that heard of that
slot a second later. It voted "available". At 2.5 s the first folder was put back, and reported "unavailable" (real processes, two runs of
two). No second vote was cast.

**Cause.** The fix of runtime-7 resumes a slot that the original log had taken on, because a run on any other folder would have joined
after the announcement. That holds only if both clients hear of it at once. A new log's margin of 6 s leaves 2 s of the notice open.

**Open.** It was found too late for a fix to be tested. The fix of runtime-7 is kept, since without it every restarted member breaks
promise 2, while this takes two changes of folder within 11 s. There are two ways to try. A new log could sit out every slot that starts within
the whole notice, which costs every newcomer a slot. Or the seal could note that its run was still alive 6 s before the start.

**Test.** `a_failover_to_an_empty_folder_and_back_within_a_slot_brings_one_verdict`, which is marked as expected to fail.

**Found by.** A tester, who attacked the fix of runtime-7.
