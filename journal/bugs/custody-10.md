# custody-10: nodes that had yet to join denied what was on their disks

**Showed.** After all nodes had restarted, `get` said "this slot has no blob: 6 of 6 validators say that they hold none" (real).

**Cause.** A node said "absent" of any slot for which it had no entry.

**Fix.** It says so only of a slot that it was told of and has looked for, or that has expired.

**Test.** `crates/protocol/tests/custody/reading.rs`, and the operator case `absent_before_the_join`. `a_node_says_when_it_holds_nothing_of_a_slot`
asked about a slot that was never announced. It now wants silence there, and "absent" after the announcement.

**Cost.** A read of a slot that the nodes do not know uses all its time, and ends with "too few nodes answered".

**Found by.** The review of 2bef8d9.
