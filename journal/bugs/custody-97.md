# custody-97: new nodes stay at 206 for minutes after an hour of slots without a blob

**Shows.** Four new nodes joined a chain with 300 rejected slots. They said 200 for 0.4 s, and then 206 for about 140 s (real). They voted meanwhile. With three such slots they are ready within two slots (in virtual time).

**Cause.** A rejected slot may have had a blob, so a node asks its peers for each. The backlog drained at 2.2 slots a second, which fits the two places that such slots have ([custody-92](custody-92.md)). The brief 200 was not traced.

**Fix.** Readiness [waits for no rejected slot whose blob nobody offers](../readiness.md). Such a slot counts in `unsure_slots`.

**Test.** `a_new_network_gets_ready_after_an_hour_of_rejected_slots`, and the set-up of `slow_backfill`.

**Found by.** A tester. The set-up of `slow_backfill` waited for 200, and had passed only by catching the 0.4 s.
