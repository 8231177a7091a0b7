# ports-14: three sets of a gateway's tasks discard their panics

**Showed.** By reading: a panic while a decision was entered in the ledger, a quota was saved or an unconfirmed put was watched ended only that task. The decision was not entered again, and the gateway looked healthy. A tester could provoke no such panic.

**Cause.** `JoinSet::spawn` went round `tasks::spawn`, and the results were dropped.

**Fix.** The ledger's tasks start with `tasks::spawn_in`, so a panic ends the process, and its supervisor starts it again. The other two sets went with the new design of puts.

**Test.** `a_panic_in_a_set_ends_the_process` in `crates/runtime`. It tests that function, and not its caller.

**Cost.** A blob that did cause such a panic would end a gateway at each start, for an hour.

**Found by.** An independent check, by reading.
