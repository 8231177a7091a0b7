# runtime-22: the example clients announced nothing while they filled in missing decisions

**Showed.** A validator restarted as a gateway on a bucket that was 100 ms away and lacked the last hour. It had no verdict for 10 slots in
a row (real processes).

**Cause.** Both clients ran the whole loop over `missing` in the thread that announces, as `docs/chain.md` suggested, and a
gateway reads its archive for each decision.

**Fix.** An announcement interrupts the loop in both, and the document says that it must.

**Test.** `slow_backfill`, for the client in Python. The example chain's loop has no test of its own for this.

**Cost.** None.

**Found by.** A tester.
