# puts-35: after a restart on a late chain, the next put times out

**Showed.** With decisions three slots late, a gateway was restarted with a put in flight. The next put, of other bytes, got 503 after its whole timeout, in 8 of 8 restarts (real, scaled down).

**Cause.** Any payload may be among the last offers of the earlier run, so a put waits for those slots to be decided before it is offered ([puts-20](puts-20.md)). Two such delays pass `patience_s`.

**Open.** Without that wait, a restored `data_dir` can publish a payload twice. No fix has been tried, for lack of time.

**Test.** `a_put_after_a_restart_on_a_late_chain_is_confirmed` is expected to fail.

**Found by.** A tester, on real processes.
