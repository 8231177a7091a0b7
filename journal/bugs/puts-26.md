# puts-26: a burst of durable puts gets 503

**Showed.** Of 700 small puts at once, on a store that answers in 50 ms, over 100 got 503 after 30 s. The message blamed `data_dir` (real).

**Cause.** Each put that had seen a low count of cells read it again under one lock.

**Fix.** One write of the count serves all who waited for it. A timeout during that write blames the archive. All 700 then got 202, the last after 4.5 s (real, one run).

**Test.** `a_burst_shares_the_writes_of_the_count`.

**Cost.** None.

**Found by.** A tester, on real processes.
