# puts-50: a repeat gets 202 while only one copy of the log has the put

**Showed.** A gateway was killed between a batch's write to `data_dir` and its write to the archive. After the start, the client's repeat got 202 while the archive still lacked the record (simulated, with a slow store). A wipe then would have lost the put.

**Cause.** A start writes a checkpoint for whatever one copy lacks, but nothing waited for it.

**Fixed.** That checkpoint counts as appended, and a repeat waits for the commit. The test is `a_repeat_is_acknowledged_only_once_both_logs_have_the_put`.

**Found by.** A tester, by reading.
