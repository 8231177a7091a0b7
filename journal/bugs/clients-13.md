# clients-13: gets and puts give up at 180 s, before their gateway would

**Showed.** The TypeScript client gave up on an answer that a gateway may still give (mocked time). The Rust client had the same constant.

**Cause.** A gateway waits up to half an hour for finality before a 404, and `patience_s` may be 358.

**Fix.** Gets, proofs and puts wait 33 minutes for an answer to begin. A download that has begun and stands still fails as soon as it did.

**Not covered.** Node's own `fetch` waited only 300 s for an answer's head, which is [clients-16](clients-16.md).

**Test.** "a get and a put wait for as long as a gateway may take" in `downloads.test.ts`. In Rust only the stall has a test, `only_an_answer_that_has_begun_can_stall`.

**Cost.** A lone gateway that takes a connection and hangs holds a call for 33 minutes. Failover to another is as quick as before.

**Found by.** Reading.
