# gateway-14: with slow finality there was no 404

**Showed.** With decisions 36 s late, 20 gets for what was never put were all 503 (simulated).

**Cause.** A get needs the record of the slot that had started when it came, and waited only 24 s for it.

**Fix.** If the chain has announced that slot, the get waits for as long as the ledger keeps growing, up to 30 minutes. A clock that is far
ahead, or a chain that has stopped, still gives a 503 after about 24 s. To answer a repeat as of its first asking would be quicker, and
would give wrong 404s.

At first the ledger had to grow every 24 s, which it does not on a chain that decides whole epochs, as a tester showed (real). The wait now
allows for the chain's usual pause and lag, and so does the test of whether puts are stuck
(`a_withheld_batch_gets_its_404_on_a_chain_that_decides_whole_epochs`).

**Test.** `a_withheld_batch_gets_its_404_where_finality_takes_three_slots_or_more`.

**Cost.** A 404 takes as long as finality, and the client must wait that long.

**Found by.** The review.
