# gateway-47: with slow finality, a 404 takes as long as finality

**Showed.** On a chain that decides 60 to 144 s late, 21 gets had no answer after 100 s, and 18 more got their 404 after 66 to 100 s. Confirmed payloads were not held up (real).

**Cause.** A 404 must cover every slot that had started when the question came, so the get waits for the decision on the last of them ([gateway-14](gateway-14.md)).

**Fix.** From its own decisions a gateway cannot tell a late chain from a late client, but other hosts can tell it. Under [the new rule](../how-far-the-chain-has-got.md), a get on a chain that decides late waits 12 s, and then only for what some host has seen decided.
Two earlier fixes lost: a 503 after `patience_s` left such a chain with no 404 ([gateway-55](gateway-55.md)), and a time in `/chain/v1/finality` helped only clients that made the call.

**Test.** `what_was_never_put_gets_its_404_soon_where_finality_takes_minutes`, `a_404_takes_under_two_slots_on_a_late_chain_whether_or_not_its_client_says_so` and `a_client_that_passes_for_a_late_chain_denies_no_confirmed_put`.

**Found by.** The promise check.
