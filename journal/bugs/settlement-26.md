# settlement-26: a Nitro batch that is a few bytes over the limit is refused for ever

**Showed.** Nitro adds a byte and the end of Brotli's stream after it has checked a batch's length. It builds a refused batch again under the same limit (by reading).

**Cause.** The limit left no room for that.

**Fix.** After a batch that is up to 256 bytes over, the limit is that much lower for two minutes.

**Test.** `a_batch_that_is_just_too_long_lowers_the_limit`, in `crates/nitro`.

**Cost.** None.

**Found by.** A tester, by reading.
