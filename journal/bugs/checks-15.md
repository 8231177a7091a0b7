# checks-15: the fuzz target `datagram` stopped within seconds

**Showed.** It failed after 10,309 inputs, on a `Pong` whose `latest_slot_low` was not that of its own slot.

**Cause.** The target demanded that a sender would repeat that byte. In the roll call a sender writes the message's own slot there, as the specification says. The product was right.

**Fix.** The target expects the slot of the message's key. It compares every other byte as before.

**Test.** `fuzz/findings/datagram/pong-names-another-slot`, which `tests/fuzz-seeds` runs.

**Cost.** None.

**Found by.** The fuzzer.
