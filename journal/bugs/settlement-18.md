# settlement-18: after a reorganisation, the relay waits behind a gap in its nonces

**Showed.** A block was replaced, and its transaction did not return to the pool. For minutes the relay sent only dearer copies of the next one (real).

**Cause.** It noticed a count above its nonce, and not one below.

**Fix.** Mined transactions are kept, and are sent again if the count falls. New ones fill a gap first.

**Test.** `a_transaction_that_is_lost_with_its_block_leaves_no_gap`, in `crates/relay/tests/stories`.

**Cost.** None.

**Found by.** A tester, on real processes.
