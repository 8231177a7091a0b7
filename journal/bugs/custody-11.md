# custody-11: "no blob" of an accepted blob that a node held

**Showed.** A reader with the accepted header said that the slot had no blob, if the only holder was paused for seven seconds or was not a member
(simulated).

**Cause.** It gave up after six seconds on the custodians' word, and sought holders only in the committee.

**Fix.** A read that names a header never says "no blob", and uses all its time. After five rounds among the members it asks every validator, in a
random order.

**Test.** The two `a_reader_…` stories in `crates/protocol/tests/custody/reading.rs`.

**Cost.** A read that fails in the end sends each validator a small datagram every 1.2 s until then.

**Found by.** The review of 2bef8d9.
