# settlement-8: after a void term, late roots are never sent

**Showed.** Term 0 handed over to term 2. Roots of term 0 that were certified after that were never sent, though the contract would have taken them (real).

**Cause.** The relay took the number below the newest for the term before.

**Fix.** The gateway names each term's `previous`, and the relay checks that against the contract.

**Test.** `a_late_root_of_the_term_before_a_void_one_is_sent`, in `crates/relay/tests/stories`. The case `settlement_objects`.

**Cost.** None.

**Found by.** A tester, on real processes.
