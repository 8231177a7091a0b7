# settlement-20: a repeated Nitro store waits for a root that the contract can never take

**Showed.** A batch that had been published before the contract's first term was stored again, and got no answer in 22 slots (real).

**Cause.** The put was confirmed from the earlier slot, and nothing asked whether the contract takes that.

**Fix.** The poster falls back at once if the contract lacks the root and has passed its term.

**Test.** `each_overdue_step_sends_the_poster_to_ethereum`, in `crates/nitro`.

**Cost.** That batch goes to Ethereum.

**Found by.** A tester, on real processes.
