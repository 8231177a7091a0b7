# custody-60: slots without a blob starved the repair of accepted ones

**Showed.** After 55 minutes without blobs, a restarted node lacked two accepted ones for 70 s, and with slots of 6 s for over 150 s (real).

**Cause.** All slots stood in one queue, in the order in which they had become due.

**Fix.** There are three queues, and slots that are not owed or were not to be had get two places at most. See [the design of repair](../repair.md).

**Test.** `crates/store/tests/repairs/queues.rs`.

**Cost.** None.

**Found by.** A tester, on real processes.
