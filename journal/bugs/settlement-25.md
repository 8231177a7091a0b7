# settlement-25: one Nitro batch in 32 has a step that cannot be proven

**Showed.** Nitro's replay reads a batch until it gets under 32 bytes, and its prover demands at least one. So the last read of a batch whose length is a multiple of 32 has no proof (by reading `nitro` and `nitro-contracts` efa8ce39).

**Cause.** Those two rules of Nitro's contradict each other, for any provider.

**Fix.** The contract calls the certificate of such a batch invalid, so the replay never reads it, and `store` sends it to the next writer. **A contract that bb811bb2 deployed cannot change,** so its chain stays open to a hostile poster until it replaces the contract. A gateway asks the contract in use about such a length, and so agrees with either.

**Test.** `tests/nitro`, a vector of `validate_certificate`, and `a_batch_whose_last_read_would_be_empty_goes_to_ethereum` and `each_deployment_decides_on_a_batch_of_whole_words` in `crates/nitro`. `tests/nitro` also passed once on bb811bb2's contract, with the opposite answers expected.

**Cost.** One batch in 32 falls back. A gateway of bb811bb2 must not serve a new contract, since it would call such a batch valid.

**Rejected.** To pad the batch by a byte costs less, but recovery would then give other bytes than were stored.

**Found by.** A tester, by reading.
