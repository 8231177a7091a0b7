# deadline-4: the chain's own blobs and payloads ignore the fallback size

**Showed.** After a slot without a blob, a builder whose limit was 5,000 bytes signed a blob of 20,000 from its consensus client (real). Deniers can take every such slot (derived).

**Cause.** Only the queue of gateways' payloads knows the limit.

**Tried and undone.** 528b671c answered longer data with 409. A chain that accepts only its own long blob then had none in all 16 slots after one mishap, with no attacker (real, found by a tester). Each refusal was the next failure. That is worse than this bug, which takes an attack, and which a chain avoids by posting less.

**Rejected.** Letting long data through after a refused turn has failed. Builders who take turns would each refuse once, so one mishap would still cost a whole round (by reading).

**Still open.** A builder cannot tell whether its chain would accept another blob.

**Test.** `own_blob_keeps_to_the_fallback` in `crates/builder/src/own_blobs.rs`, which is expected to fail.

**Found by.** An independent check, by reading.
