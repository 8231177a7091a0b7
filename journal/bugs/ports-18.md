# ports-18: a short failure of the Ethereum node cuts a reader's WebSocket

**Showed.** Eight reads of 16 MiB were in progress on one socket when the Ethereum node failed. Two answers came, and the socket was closed within the third (real).

**Cause.** Since the fix of [ports-13](ports-13.md), an answer that has lost its memory is made again after its beginning has been sent. That also judged the certificate again, when it was too late to answer with an error.

**Fix.** The certificate is judged before the answer begins, and making the answer again only gets the batch. Answers over HTTP share that code.

**Test.** `an_answer_is_made_again_without_ethereum` in `crates/nitro/src/tests.rs` failed before.

**Cost.** None. If the archive fails while an answer is made again, that answer is still cut short (by reading).

**Found by.** A tester, on real processes.
