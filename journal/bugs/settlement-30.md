# settlement-30: `settlement relay COMMITMENT` gives up while the contract advances

**Showed.** With the contract 30 terms behind and nothing failing, the command ran out of patience before the last handover.

**Cause.** The payload's root fails until the contract reaches its term, and that counted as one lasting failure.

**Fix.** Each new term or older root in the contract begins the patience again.

**Test.** `settling_goes_on_for_as_long_as_the_contract_advances` and `settling_outlasts_a_backlog_of_older_roots`, in the relay's stories.

**Cost.** None.

**Found by.** A tester, on real processes.
