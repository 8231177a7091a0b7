# settlement-56: a new contract begins with too young a term, or an expired one

**Showed.** A gateway had restarted, and had been told only of new decisions. It called a term of a few minutes not young, and `deploy` began with that (real), so a repeat from the term before would need `?after`. By reading, the same happened while the earlier term was only in the archive.
And `settlement add` printed the call for a term that had expired (real). That contract would have become the one in which batches are stored.

**Cause.** A gateway took the lack of a decision before a term as a sign that none was recent. `deploy` looked only at the terms of this run. Only the sending of a deployment checked the expiry.

**Fix.** The oldest known decision stands in for missing ones, `deploy` also goes back to `previous`, and `add` checks the expiry.

**Cost.** Until a gateway has half an hour of decisions, `deploy` may go back further than it needs to.

**Test.** `a_term_is_young_until_decisions_show_otherwise`, `a_new_contract_begins_with_a_term_that_is_only_archived`, and the end of `tests/nitro`.

**Found by.** A tester, on real processes.
