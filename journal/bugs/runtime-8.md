# runtime-8: a task's panic left a useless process that answered `/health` with 200

**Showed.** A builder's tasks were made to panic, by a clock that failed for one slot. It ran on, healthy by its own word, and published 0
blobs in 3 slots (real processes). No input is known that causes such a panic.

**Cause.** Nobody looked at the result of a spawned task or thread.

**Fix.** `tasks::spawn` and `tasks::spawn_thread` end the process with status 101 on a panic, and Clippy forbids the plain calls in
`larkspur-node`. Connections and other short errands keep their panics to themselves. `panic = "abort"` lost, because a stranger who found a
panic in a handler could then end the node.

The first form of this had a fault of its own. A shutdown of the tasks' threads cancelled blocking work, a task panicked on that, and a process
that was ending with status 2 ended with 101 (seen once, real processes). Those threads now end with the process.

**Test.** `panicked_task`.

**Cost.** None.

**Found by.** The review.
