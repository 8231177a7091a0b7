# settlement-54: two earlier contracts with one count empty a chain's old batches for good

**Showed.** A chain had replaced contract A with B, and B with C before any further batch. So the guide gave both A and B the count 1. With B named first, `deploy-validator` succeeded, and A's valid batch was read as invalid (real). The old setting `earlier` took any order, and the new list can never be corrected.

**Cause.** The list was sorted by count alone, and the contract allowed equal counts.

**Fix.** The contract refuses equal counts, and the error says to give only the first. It also refuses an entry that gives no verdicts. It used to refuse the prover's present contract anywhere in the list, which a chain that went back to it needs, and now does so only at the end.

**Test.** `tests/nitro`, and `a_chain_that_went_back_to_a_contract` in the case `nitro_pool`.

**Found by.** A tester, on real processes.
