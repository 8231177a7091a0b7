# settlement-55: a validator contract adopts itself, or an address that cannot judge

**Showed.** A rollup needs its prover, and the validator needs the rollup's bridge, so an owner may well give the prover the validator's future address. The validator then adopted itself. Stored batches would work, but on a batch of one byte it called itself until it ran out of gas.
The gateway said "not now", and the prover's call reverted, for good (real). A placeholder without code, or a contract of another kind, did the same.

**Cause.** The constructor adopted any address but zero.

**Fix.** It passes over an address without code, which can have judged nothing, and refuses a contract that gives no verdict on that one byte. It also refuses the code of bb811bb2, of which the guide only warned.

**Test.** `a_validator_that_the_prover_expects` in the case `nitro_pool`, and `tests/nitro`.

**Found by.** A tester, on real processes.
