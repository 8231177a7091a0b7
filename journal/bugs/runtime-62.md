# runtime-62: a kill just as the verdict is written costs the slot

**Showed.** A node that was killed on its write to `verdicts`, and restarted at once, gave no verdict or vote, and answered 409 (real). That took 8 of 8 aimed kills at idle priority, and 1 of 16 at the usual one.
The same kill 50 ms later cost nothing in 12 tries.

**Cause.** The seal names the log's fingerprint, which is known only after the append. A kill between the two leaves the seal void, so the next run cannot tell its log from a copy, and says nothing.

**Open.** No fix has been built. Before the append, the seal could also name a hash of what the log is about to hold. A copy has that hash too, so this needs an argument for the case in which the next seal fails to be written.

**Test.** `a_tenure_outlasts_a_kill_at_any_step_of_recording_a_verdict` is marked.

**Found by.** A tester.
