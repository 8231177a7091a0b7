# settlement-25: one Nitro batch in 32 has a step that cannot be proven

**Showed.** Nitro's replay reads a batch until it gets under 32 bytes, and its prover demands at least one. So the last read of a batch whose length is a multiple of 32 has no proof (by reading `nitro` and `nitro-contracts` efa8ce39).

**Cause.** Those two rules of Nitro's contradict each other, for any provider.

**Fix.** In part. `store` sends a Brotli batch of such a length to the next writer. **It is open for a hostile poster,** who can post the certificate of any payload. A contract that called those invalid would change what deployed ones have answered.

**Test.** `a_batch_whose_last_read_would_be_empty_goes_to_ethereum`, in `crates/nitro`. The marked test is `each_read_of_nitros_replay_gives_a_byte`.

**Cost.** One batch in 32 falls back.

**Rejected.** To pad the batch by a byte costs less, but recovery would then give other bytes than were stored.

**Found by.** A tester, by reading.
